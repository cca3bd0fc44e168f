// Where in the rollup this device's fares and bills were paid. With that a base node can show a payment which the
// office and the follower both deny. A position is only a hint, so a wrong one does no harm.

import type { Hash, Key } from "./bytes";
import { forgiving, Saved, type Store } from "./store";

const maxKept = 1024;

export class PaidLog {
  readonly #saved: Saved<[number: bigint, position: bigint][]>;

  constructor(store: Store, chain: Hash, key: Key) {
    this.#saved = new Saved(forgiving(store), `kestrel.paid.${chain}.${key}`, []);
  }

  /** `number` is that of a bill's order, or of the orders that would repay a fare. */
  add(number: bigint, position: bigint): void {
    if (this.positionsOf(number).includes(position)) return;
    this.#saved.update((kept) => [...kept.slice(1 - maxKept), [number, position]]);
  }

  positionsOf(number: bigint): bigint[] {
    return this.#saved.get().flatMap(([other, position]) => (other === number ? [position] : []));
  }
}
