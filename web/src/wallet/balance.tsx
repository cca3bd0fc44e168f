import { moment, money } from "../ui/format";
import type { LiveAccount } from "../ui/live";
import { Tiers } from "../ui/tiers";
import { UnderWay } from "../ui/underway";

export function Balance({ account }: { account: LiveAccount }) {
  const remembered = account.remembered.value;
  if (remembered && account.spendable === undefined) {
    return (
      <section class="card hero">
        <div>
          <h2>Ready to spend, as of {moment(remembered.atMs)}</h2>
          <p class="figure" data-tier="Last">
            {money(remembered.spendable)}
          </p>
          <p class="small">Your last balance, before any later fares</p>
        </div>
      </section>
    );
  }
  return (
    <section class="card hero">
      <div>
        <h2>Ready to spend</h2>
        <p class="figure" data-tier="Spendable">
          {account.spendable === undefined ? "–" : money(account.spendable)}
        </p>
        <UnderWay whereabouts={account.whereabouts} />
      </div>
      <Tiers account={account} />
    </section>
  );
}
