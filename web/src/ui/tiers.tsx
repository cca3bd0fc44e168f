import { money } from "./format";
import type { LiveAccount } from "./live";

/** One balance, as it stands at each of the three tiers. */
export function Tiers({ account }: { account: LiveAccount }) {
  const balances = account.balances.value;
  const tiers = [
    [
      "Confirmed",
      balances?.confirmed,
      balances && balances.confirmed === undefined ? "Operator away" : "Says the operator",
    ],
    ["Posted", balances?.posted, balances?.followerFailure ? "No answer" : "Says this site"],
    ["Final", balances?.final, balances?.followerFailure ? "Says a base node" : "Proved, for good"],
  ] as const;
  return (
    <dl class="tiers">
      {tiers.map(([name, amount, meaning]) => (
        <div>
          <dt>{name}</dt>
          <dd class="number" data-tier={name}>
            {amount === undefined ? "–" : money(amount)}
          </dd>
          <dd class="meaning">{meaning}</dd>
        </div>
      ))}
    </dl>
  );
}

export function OperatorAway({ account }: { account: LiveAccount }) {
  return account.isOperatorAway ? (
    <p class="notice warn" role="status">
      The operator is not answering, so payments cannot be confirmed. The money that is posted is safe, and you can{" "}
      <a href="exit.html">get it out without them</a>.
    </p>
  ) : null;
}
