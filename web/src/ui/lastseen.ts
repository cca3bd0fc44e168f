// What a wallet last saw of its account, to show with no signal or no operator. Nothing is signed by it.

import { type Activity, type Hash, type Key, Saved } from "@kestrel-transit/client";
import { forgiving, toText } from "@kestrel-transit/client/store";
import type { LastWord } from "@kestrel-transit/client/whereabouts";
import { storage } from "./storage";

const rowsKept = 10;
/** A write waits for the disk, so with no news there is only one in this long. */
const rewriteMs = 60_000;

export interface Sight {
  spendable: bigint;
  history: Activity[];
  atMs: number;
}

export class LastSeen {
  readonly #saved: Saved<Sight | undefined>;
  readonly #savedWord: Saved<LastWord | undefined>;
  #word?: LastWord;

  constructor(chain: Hash, key: Key) {
    this.#saved = new Saved(forgiving(storage), `kestrel.seen.${chain}.${key}`, undefined);
    this.#savedWord = new Saved(forgiving(storage), `kestrel.word.${chain}.${key}`, undefined);
  }

  /** The newest that any tab has heard. */
  word(): LastWord | undefined {
    const saved = this.#savedWord.get();
    return saved && saved.atMs > (this.#word?.atMs ?? 0) ? saved : this.#word;
  }

  keepWord(word: LastWord): void {
    const saved = this.#savedWord.get();
    this.#word = word;
    if (saved?.confirmed !== word.confirmed || saved.posted !== word.posted) this.#savedWord.set(word);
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

function gist({ spendable, history }: Sight): string {
  return toText([spendable, history.map(({ id, state }) => id + state)]);
}
