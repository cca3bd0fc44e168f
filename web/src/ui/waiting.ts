// The bills that she had too little for. A top-up takes minutes, so each is kept until she pays or drops it.

import { type Bill, deepestReorg, type Hash, type Header, type Key, type Order, Saved } from "@kestrel-transit/client";
import { max } from "@kestrel-transit/client/bytes";
import { forgiving, toText } from "@kestrel-transit/client/store";
import { computed, signal } from "@preact/signals";
import { storage } from "./storage";

export interface WaitingBill extends Bill {
  /** Whatever she has paid since it began to wait is in a later block than this. */
  height?: bigint;
  /** The fork on which that holds, unless it does on all. */
  fork?: bigint;
  /** The amount of a payment to its payee since then. Only she knows whether that was the same purchase. */
  sentSince?: bigint;
  /** The orders of all such payments. */
  ordersSince?: Order[];
}

const writes = signal(0);
storage.listen(() => writes.value++);

export class WaitingBills {
  /** Earlier releases stored one bill, or null. */
  readonly #saved: Saved<WaitingBill[] | WaitingBill | null>;
  /** Reading this has a page drawn again at each write. */
  readonly #latest = computed(() => ({ write: writes.value, bills: [this.#saved.get() ?? []].flat() }));

  /** Whether this page's last search for her other payments left nothing out. It is undefined until one has ended. */
  readonly isSearched = signal<boolean | undefined>(undefined);

  constructor(chain: Hash, key: Key) {
    this.#saved = new Saved(forgiving(storage), `kestrel.waiting.${chain}.${key}`, null);
  }

  list(): WaitingBill[] {
    return this.#latest.value.bills;
  }

  keep(bill: WaitingBill): void {
    this.#write([...this.#others(bill), bill]);
  }

  forget(bill: Bill): void {
    this.#write(this.#others(bill));
  }

  /** A reorg can move a later payment into an earlier block. */
  noteTip(tip: Header): void {
    const moved = (bill: WaitingBill) => ({ ...bill, fork: undefined, height: max(0n, bill.height! - deepestReorg) });
    this.#write(this.list().map((bill) => ((bill.fork ?? tip.fork) < tip.fork ? moved(bill) : bill)));
  }

  /** Takes in a payment of hers, on either layer, and the block that has it, if any. From then on her activity has it. */
  notePayment(paid: Bill, order?: Order, height?: bigint): void {
    const isOvertaken = (bill: WaitingBill) =>
      bill.to === paid.to && (height === undefined || height > (bill.height ?? height));
    this.#write(this.#others(paid).map((bill) => (isOvertaken(bill) ? overtaken(bill, paid.amount, order) : bill)));
  }

  /** A printed code has no order, so only its amount tells it from the payee's other codes. */
  #others({ to, order, amount }: Bill): WaitingBill[] {
    const isSame = (kept: Bill) =>
      kept.to === to && kept.order === order && (order !== undefined || kept.amount === amount);
    return this.list().filter((kept) => !isSame(kept));
  }

  #write(bills: WaitingBill[]): void {
    if (toText(bills) === toText(this.list())) return;
    this.#saved.set(bills);
    writes.value++;
  }
}

/** Of several payments, it names one of the bill's own amount. */
function overtaken(bill: WaitingBill, amount?: bigint, order = 0n): WaitingBill {
  const ordersSince = [...new Set(bill.ordersSince).add(order)];
  return { ...bill, ordersSince, sentSince: amount === bill.amount ? amount : (bill.sentSince ?? amount) };
}
