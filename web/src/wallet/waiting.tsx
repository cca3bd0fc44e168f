// A bill that she had too little for. A top-up takes minutes, so the wallet keeps the bill until she pays or drops it.

import { Saved } from "@kestrel-transit/client";
import { forgiving } from "@kestrel-transit/client/store";
import { signal } from "@preact/signals";
import { money, shortAddress } from "../ui/format";
import { type Bill, linkOf } from "../ui/links";
import type { LiveAccount } from "../ui/live";
import { storage } from "../ui/storage";

export class WaitingBill {
  /** Earlier releases stored one bill, or null. */
  readonly #saved: Saved<Bill[] | Bill | null>;
  readonly bills = signal<Bill[]>([]);

  constructor({ network, key }: LiveAccount) {
    this.#saved = new Saved(forgiving(storage), `kestrel.waiting.${network.params.chain}.${key}`, null);
    this.bills.value = this.#read();
    addEventListener("storage", () => (this.bills.value = this.#read()));
  }

  keep(bill: Bill): void {
    this.#write([...this.#others(bill), bill]);
  }

  /** Call it also for each payment that is sent. From then on the activity has it. */
  forget(bill: Bill): void {
    const others = this.#others(bill);
    if (others.length < this.#read().length) this.#write(others);
  }

  /** A printed code has no order, so only its amount tells it from the payee's other codes. */
  #others({ to, order, amount }: Bill): Bill[] {
    const isSame = (kept: Bill) =>
      kept.to === to && kept.order === order && (order !== undefined || kept.amount === amount);
    return this.#read().filter((kept) => !isSame(kept));
  }

  #read(): Bill[] {
    return [this.#saved.get() ?? []].flat();
  }

  #write(bills: Bill[]): void {
    this.#saved.set(bills);
    this.bills.value = bills;
  }
}

interface NoticeProps {
  waiting: WaitingBill;
  account: LiveAccount;
}

export function WaitingNotice(props: NoticeProps) {
  return (
    <>
      {props.waiting.bills.value.map((bill) => (
        <BillNotice {...props} bill={bill} />
      ))}
    </>
  );
}

function BillNotice({ waiting, account, bill }: NoticeProps & { bill: Bill }) {
  if (!bill.amount) return null;
  const isCovered = (account.spendable ?? 0n) >= bill.amount;
  return (
    <div class="notice info stack tight" role="status">
      <p>
        You have yet to pay {money(bill.amount)} to {bill.name || shortAddress(bill.to)}.{" "}
        {isCovered ? "You have enough now." : "It waits here until you have enough."}
      </p>
      <div class="row">
        {isCovered && <button onClick={() => (location.hash = new URL(linkOf(bill)).hash)}>Go on to pay</button>}
        <button onClick={() => waiting.forget(bill)}>Forget it</button>
      </div>
    </div>
  );
}
