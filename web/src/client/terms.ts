// What a wallet remembers of the chain, so that it can sign a ticket with no network. All of it is a base node's word.

import { type Key, min } from "./bytes";
import { finalityDepth, type Header } from "./chain";
import { type Drawing, guessHeight } from "./choose";
import type { ExitStatus, Network } from "./network";
import { openingAfterExit } from "./opening";
import { forgiving, Saved, type Store } from "./store";

/** A write waits for the disk, so a height is stored only once it has moved by this much. */
const blocksPerWrite = 16n;

export type Terms = Pick<Drawing, "height" | "ordersOn" | "opening">;

interface Heard extends Terms {
  /** By this device's clock, so that a clock which is wrong by a constant does no harm. */
  atMs: number;
}

export class KnownTerms {
  readonly #saved: Saved<Heard | null>;

  constructor(
    private readonly network: Network,
    private readonly key: Key,
    store: Store,
  ) {
    this.#saved = new Saved(forgiving(store), `kestrel.terms.${network.params.chain}.${key}`, null);
  }

  /** Returns the terms at a tip that has just been read, and remembers them. */
  async hear(tip: Header): Promise<Terms> {
    const { height } = tip;
    const atMs = Date.now();
    const before = this.#saved.get();
    // A reorg can move an opening that has not been passed.
    const isPassed = before?.opening !== undefined && before.opening < before.height;
    const opening = isPassed ? before.opening : await this.#askOpening(tip);
    const terms = { height, ordersOn: this.network.ordersOn, opening };
    const isNews = !before || before.opening !== opening || before.ordersOn !== terms.ordersOn;
    if (isNews || height < before.height || height >= before.height + blocksPerWrite) {
      this.#saved.set({ ...terms, atMs });
    }
    return terms;
  }

  async #askOpening(tip: Header): Promise<bigint | undefined> {
    // The status may have a later tip, by which an account that has exited would seem not to be open yet.
    const status = { ...(await this.network.exitStatus(this.key)), tip };
    if (status.exitHeight === 0n) return openingOf(status);
    return openingAfterExit(this.network, this.key, status).catch(() => openingOf(status));
  }

  /** The terms now, with a height that errs low. It asks nobody. */
  guess(trail?: bigint): Terms | undefined {
    const heard = this.#saved.get();
    if (!heard) return undefined;
    return { ...heard, height: guessHeight(heard.height, Date.now() - heard.atMs, this.network.params.blockMs, trail) };
  }

  /** The device's clock has been put forward by this much. */
  shiftClock(byMs: number): void {
    this.#saved.update((heard) => heard && { ...heard, atMs: heard.atMs + byMs });
  }
}

/** The height from which an account's opening closes no order, if a deposit has been made to it. */
export function openingOf({ tip, opened, turn, exitHeight }: ExitStatus): bigint | undefined {
  if (!opened) return undefined;
  if (turn === 0n) return 0n; // it is in the genesis
  // The turn is the opening deposit's height until there is an exit, which is later.
  return exitHeight === 0n ? turn + finalityDepth : min(turn + finalityDepth, tip.height);
}
