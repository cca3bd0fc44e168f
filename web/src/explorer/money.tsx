// Where every locked cent is.

import { money } from "../ui/format";
import { Pledge, Stat } from "./parts";
import { moneyAccountedFor, type View } from "./view";

const parts = [
  ["balances", "In posted balances"],
  ["uncredited", "Deposited, still in the queue"],
  ["unclaimed", "Withdrawn, not yet claimed"],
  ["claimed", "Claimed on the base chain"],
] as const;

export function Money({ view }: { view: View }) {
  const [locked, found] = [view.money.locked, moneyAccountedFor(view)];
  return (
    <section class="card money" aria-labelledby="money">
      <h2 id="money">Money</h2>
      <dl class="stats">
        <Stat label="Locked" note="ever, on this fork">
          {money(locked)}
        </Stat>
        <Stat label="Accounted for" note="the four parts below">
          {money(found)}
        </Stat>
      </dl>
      <div class="shares" aria-hidden="true">
        {parts.map(
          ([part]) =>
            view.money[part] > 0n && <i class={`swatch ${part}`} style={{ flexGrow: Number(view.money[part]) }} />,
        )}
      </div>
      <dl class="ledger">
        {parts.map(([part, name]) => (
          <div>
            <dt>
              <i class={`swatch ${part}`} />
              {name}
            </dt>
            <dd class="number">{money(view.money[part])}</dd>
          </div>
        ))}
      </dl>
      <Pledge holds={found === locked} title="No money from nowhere">
        {found === locked ? "The two agree to the cent." : `They differ by ${money(found - locked)}.`}
      </Pledge>
    </section>
  );
}
