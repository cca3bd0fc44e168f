// The agency's time, on a device whose own clock may be wrong. A gate refuses a ride code that is 30 seconds out.
//
// That time is the office's. The device's clock and the chain's are compared with it, and of the three
// the middle one is taken, so that no one wrong clock spoils a code: journal/decisions/561.

import type { Hash } from "./bytes";
import type { Header } from "./chain";
import { forgiving, Saved, type Store } from "./store";

/** Two readings of the device's clock that are this close together date what came between them. */
const longestGapMs = 10_000;
/** A smaller change is within the error of measuring, and not worth a write. */
const toleranceMs = 5000;
/** How long another clock's word counts. The device's may have been set since. */
const currentMs = 60_000;
/** With no such word, a code that stays on the screen goes by the stored offset for two of these, and then takes turns. */
const turnMs = 5000;

/** How far another clock was ahead of the device's, and when, by that and by a clock that nobody sets. */
interface Reading {
  offsetMs: number;
  atMs: number;
  steadyMs: number;
}

function reading(offsetMs: number): Reading {
  return { offsetMs: Math.round(offsetMs), atMs: Date.now(), steadyMs: performance.now() };
}

function offsetOf(heard: Reading | undefined): number | undefined {
  if (!heard) return undefined;
  const ageMs = performance.now() - heard.steadyMs;
  const hasJumped = Math.abs(Date.now() - heard.atMs - ageMs) > toleranceMs;
  return ageMs > currentMs || hasJumped ? undefined : heard.offsetMs;
}

/** The offset to go by. The chain alone can bear out the device's clock, and cannot overrule it. */
function vote(stored: number, office: number | undefined, chain: number | undefined): number {
  if (office === undefined) return chain !== undefined && Math.abs(chain) <= toleranceMs ? 0 : stored;
  const middle = [0, office, chain ?? office].sort((a, b) => a - b)[1]!;
  return Math.abs(middle) <= toleranceMs ? 0 : middle;
}

export class AgencyClock {
  readonly #offset: Saved<number>;
  #lastTip?: { height: bigint; atMs: number };
  #chain?: Reading;
  #office?: Reading;
  #showing = { sinceMs: 0, lastMs: -Infinity };

  constructor(chain: Hash, store: Store) {
    this.#offset = new Saved(forgiving(store), `kestrel.clock.${chain}`, 0);
  }

  /** How far the agency's time is ahead of the device's. */
  get offsetMs(): number {
    return this.#offset.get();
  }

  nowMs(): number {
    return Date.now() + this.offsetMs;
  }

  /** The time for a code. With no signal, nothing says whether a clock that was wrong has been put right, so both get their turn. */
  codeTimeMs(): number {
    const steadyMs = performance.now();
    const sinceMs = steadyMs - this.#showing.lastMs > 2 * turnMs ? steadyMs : this.#showing.sinceMs;
    this.#showing = { sinceMs, lastMs: steadyMs };
    const turn = Math.round((steadyMs - sinceMs) / turnMs);
    const isBorneOut = [this.#office, this.#chain].some(
      (heard) => Math.abs((offsetOf(heard) ?? Infinity) - this.offsetMs) <= toleranceMs,
    );
    return !isBorneOut && turn >= 2 && turn % 2 === 0 ? Date.now() : this.nowMs();
  }

  /** Takes the office's answer to a question that was asked at some time by the device. */
  hearOffice(timeMs: number, askedMs: number): void {
    if (Math.abs(Date.now() - askedMs) > longestGapMs) return;
    this.#office = reading(timeMs - (askedMs + Date.now()) / 2);
    this.#settle();
  }

  /** Takes a tip that has just been read. One alone tells nothing, since the chain may have stood still for an hour. */
  hear({ height, timeMs }: Pick<Header, "height" | "timeMs">): void {
    const last = this.#lastTip;
    const atMs = Date.now();
    this.#lastTip = { height, atMs };
    if (!last || height <= last.height || Math.abs(atMs - last.atMs) > longestGapMs) return;
    this.#chain = reading(timeMs - (last.atMs + atMs) / 2);
    this.#settle();
  }

  /** For a device whose clock has been put right since it last had a signal. */
  trustDevice(): void {
    this.#chain = this.#office = undefined;
    this.#offset.set(0);
  }

  #settle(): void {
    const offsetMs = vote(this.offsetMs, offsetOf(this.#office), offsetOf(this.#chain));
    if (Math.abs(offsetMs - this.offsetMs) > toleranceMs) this.#offset.set(offsetMs);
  }
}
