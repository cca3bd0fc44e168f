// Which nonce a payment or a withdrawal takes: docs/protocol.md, section 6.
//
// A request that was turned away stays valid, and whoever has seen it can have it run later. Its replacement
// therefore takes the same nonce, so that at most one of them is charged. Only the base chain can release that nonce.

import { max } from "./bytes";
import type { Outgoing } from "./outbox";
import type { Request } from "./transactions";

/**
 * The highest nonce that is taken without proof. An operator that could choose any would have the rider
 * use up the last ones, and let the window slide past all below: then she could never force a payment again.
 */
const mostBelieved = 1n << 62n;

/** An account's nonces as a base node has executed them, in a block that no reorg can reach. */
export interface NonceWindow {
  /** The rollup's clock in that block. */
  clock: bigint;
  nextNonce: bigint;
  gaps: { from: bigint; to: bigint }[];
}

/** What makes one request a repeat of another. */
export type Purpose = Pick<Request, "kind" | "to" | "amount">;

export function samePurpose(a: Purpose, b: Purpose): boolean {
  return a.kind === b.kind && a.to === b.to && a.amount === b.amount;
}

export function isUsed({ nextNonce, gaps }: NonceWindow, nonce: bigint): boolean {
  return nonce < nextNonce && !gaps.some(({ from, to }) => from <= nonce && nonce < to);
}

/** The requests that were turned away, and whose nonce no replacement has taken. */
export function unreplaced(items: Outgoing[]): Outgoing[] {
  const open = items.filter(({ cancelled }) => !cancelled);
  const taken = new Set(open.filter(({ replaceable }) => !replaceable).map(({ nonce }) => nonce));
  return open.filter(({ nonce }) => !taken.has(nonce));
}

/**
 * The requests that were turned away, and that `wanted` repeats. Only a repeat can replace them in this sense:
 * the confirmation of a different request under their nonce may be a lie.
 */
export function repeatedBy(wanted: Purpose, items: Outgoing[]): Outgoing[] {
  return unreplaced(items.filter((item) => samePurpose(item, wanted)));
}

/**
 * Chooses the nonce of a new request. `items` are the outbox's requests on the rollup, newest first, and
 * `reported` is the next nonce by the word of a gateway or a follower.
 */
export function chooseNonce(wanted: Purpose, items: Outgoing[], nonces: NonceWindow, reported: bigint): bigint {
  const replaced = [...repeatedBy(wanted, items), ...unreplaced(items)].find(({ nonce }) => !isUsed(nonces, nonce));
  if (replaced) return replaced.nonce;
  const believed = reported < mostBelieved ? reported : mostBelieved;
  return max(believed, nonces.nextNonce, ...items.map(({ nonce }) => nonce + 1n));
}
