// What a wallet last saw of its account, to show with no signal or no operator. Nothing is signed by it.

import { type Activity, type Hash, type Key, Saved } from "@kestrel-transit/client";
import type { Spending } from "@kestrel-transit/client/spending";
import { forgiving, toText } from "@kestrel-transit/client/store";
import { storage } from "./storage";

const rowsKept = 10;
/** A write waits for the disk, so with no news there is only one in this long. */
const rewriteMs = 60_000;

export interface Sight {
  spendable: bigint;
  history: Activity[];
  atMs: number;
}

type Dated = Spending & { atMs: number };

export class LastSeen {
  readonly #saved: Saved<Sight | undefined>;
  readonly #savedSpending: Saved<Dated | undefined>;
  #spending?: Dated;

  constructor(chain: Hash, key: Key) {
    this.#saved = new Saved(forgiving(storage), `kestrel.seen.${chain}.${key}`, undefined);
    this.#savedSpending = new Saved(forgiving(storage), `kestrel.spending.${chain}.${key}`, undefined);
  }

  /** The newest that any tab has heard. */
  spending(): Spending | undefined {
    const saved = this.#savedSpending.get();
    return saved && saved.atMs > (this.#spending?.atMs ?? 0) ? saved : this.#spending;
  }

  keepSpending(spending: Spending): void {
    const saved = this.#savedSpending.get();
    this.#spending = { ...spending, atMs: Date.now() };
    if (!saved || gistOfSpending(saved) !== gistOfSpending(spending)) this.#savedSpending.set(this.#spending);
  }

  get(): Sight | undefined {
    return this.#saved.get();
  }

  keep(spendable: bigint, history: Activity[]): void {
    const sight = { spendable, history: history.slice(0, rowsKept), atMs: Date.now() };
    const before = this.get();
    const isNews = !before || gist(before) !== gist(sight) || Math.abs(sight.atMs - before.atMs) >= rewriteMs;
    if (isNews) this.#saved.set(sight);
  }
}

/** A later block of the same fork, with the same account, is no news. */
function gistOfSpending({ onChain: { fork, balance }, debits, unposted }: Spending): string {
  return toText([
    fork,
    balance,
    debits.map(({ id, word, ranBy }) => [id, word, ranBy]),
    unposted?.confirmed,
    unposted?.queue?.entries.length,
  ]);
}

function gist({ spendable, history }: Sight): string {
  return toText([spendable, history.map(({ id, state }) => id + state)]);
}
