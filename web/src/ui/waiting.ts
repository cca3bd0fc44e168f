// The bills that she had too little for. A top-up takes minutes, so each is kept until she pays or drops it.

import { type Bill, type Hash, type Key, Saved } from "@kestrel-transit/client";
import { computed, signal } from "@preact/signals";
import { storage } from "./storage";

const writes = signal(0);
storage.listen(() => writes.value++);

export class WaitingBills {
  /** Earlier releases stored one bill, or null. */
  readonly #saved: Saved<Bill[] | Bill | null>;
  /** Reading this has a page drawn again at each write. */
  readonly #latest = computed(() => ({ write: writes.value, bills: [this.#saved.get() ?? []].flat() }));

  constructor(chain: Hash, key: Key) {
    this.#saved = new Saved(storage, `kestrel.waiting.${chain}.${key}`, null);
  }

  list(): Bill[] {
    return this.#latest.value.bills;
  }

  keep(bill: Bill): void {
    this.#write([...this.#others(bill), bill]);
  }

  forget(bill: Bill): void {
    const others = this.#others(bill);
    if (others.length < this.list().length) this.#write(others);
  }

  /** A printed code has no order, so it is the same only if its whole link is. */
  #others({ to, order, amount }: Bill): Bill[] {
    const isSame = (kept: Bill) =>
      kept.to === to && kept.order === order && (order !== undefined || kept.amount === amount);
    return this.list().filter((kept) => !isSame(kept));
  }

  #write(bills: Bill[]): void {
    this.#saved.set(bills);
    writes.value++;
  }
}
