// Which nonce a request takes: docs/protocol.md, section 6. docs/repeat-cases.json has the cases, for every wallet.
//
// A request that was turned away stays valid, and whoever has seen it can have it run later. Its replacement
// therefore takes the same nonce, so that at most one of them is charged. Only the base chain can release that nonce.

import { max } from "./bytes";
import { KestrelError } from "./errors";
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

export type Purpose = Pick<Request, "kind" | "to" | "amount">;

/** A request that a key has signed. The outbox says what the two marks mean. */
export interface Signed extends Purpose {
  nonce: bigint;
  replaceable?: boolean;
  cancelled?: boolean;
}

export function isAlike(a: Purpose, b: Purpose): boolean {
  return a.kind === b.kind && a.to === b.to;
}

export function samePurpose(a: Purpose, b: Purpose): boolean {
  return a.kind === b.kind && a.to === b.to && a.amount === b.amount;
}

/** Whether a request takes a nonce of the base account. The rollup account has its own. */
export function isOnBase({ kind }: Purpose): boolean {
  return kind === "transfer" || kind === "deposit";
}

export function isUsed({ nextNonce, gaps }: NonceWindow, nonce: bigint): boolean {
  return nonce < nextNonce && !gaps.some(({ from, to }) => from <= nonce && nonce < to);
}

/** The requests that were turned away, and whose nonce no replacement has taken. */
export function unreplaced<Item extends Signed>(items: Item[]): Item[] {
  const open = items.filter(({ cancelled }) => !cancelled);
  const taken = new Set(open.filter(({ replaceable }) => !replaceable).map(({ nonce }) => nonce));
  return open.filter(({ nonce }) => !taken.has(nonce));
}

/**
 * The requests that were turned away, and that `wanted` repeats: those of its kind and payee, with its amount first.
 * Only one to that payee for as much or more replaces such a request: whichever of the two runs, she pays no more
 * than she was told. The confirmation of any other under its nonce may be a lie.
 */
export function repeatedBy<Item extends Signed>(wanted: Purpose, items: Item[]): Item[] {
  const alike = items.filter(({ kind, to, cancelled }) => kind === wanted.kind && to === wanted.to && !cancelled);
  const isReplaced = ({ nonce, amount }: Item) =>
    alike.some((other) => !other.replaceable && other.nonce === nonce && other.amount >= amount);
  const open = alike.filter((item) => !isReplaced(item));
  return [...open.filter((item) => samePurpose(item, wanted)), ...open.filter((item) => !samePurpose(item, wanted))];
}

/**
 * Throws if one bill may be open under two nonces, of which `wanted` could take only one: a larger request made up for
 * the first try, so the second got a new nonce, and the larger one was then lost (journal/bugs/N489-*.md).
 */
export function checkNoTwins(wanted: Purpose, items: Signed[]): void {
  const open = repeatedBy(wanted, items);
  const tries = open.filter((item) => samePurpose(item, wanted));
  const wasOutbid = (item: Signed) => open.some(({ nonce, amount }) => nonce === item.nonce && amount > item.amount);
  if (new Set(tries.map(({ nonce }) => nonce)).size > 1 && tries.some(wasOutbid)) {
    throw new KestrelError("repeat_of_two", "two earlier tries of this have different nonces");
  }
}

/**
 * Chooses the nonce of a new payment or withdrawal. `items` are the key's requests, newest first, and
 * `reported` is the next nonce by the word of a gateway or a follower.
 */
export function chooseNonce(wanted: Purpose, items: Signed[], nonces: NonceWindow, reported: bigint): bigint {
  const onRollup = items.filter((item) => !isOnBase(item));
  const open = [...repeatedBy(wanted, onRollup), ...unreplaced(onRollup)];
  const replaced = open.find(({ nonce }) => !isUsed(nonces, nonce));
  if (replaced) return replaced.nonce;
  const believed = reported < mostBelieved ? reported : mostBelieved;
  return max(believed, nonces.nextNonce, ...onRollup.map(({ nonce }) => nonce + 1n));
}

/**
 * Chooses the nonce of a new transfer or deposit, given a base node's `next`. A repeat takes its old nonce even if that
 * is below `next`: it may lie in a gap, or a reorg may free it. basenonces.ts says when it is used for good.
 */
export function chooseBaseNonce(wanted: Purpose, items: Signed[], next: bigint): bigint {
  const [repeated] = repeatedBy(wanted, items);
  if (repeated) return repeated.nonce;
  const live = items.filter((item) => isOnBase(item) && !item.replaceable && !item.cancelled);
  return max(next, ...live.map(({ nonce }) => nonce + 1n));
}
