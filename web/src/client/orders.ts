// An order names one purchase, and is charged to one key at most once on each layer: docs/protocol.md, section 6.
//
//     nonce = 1 ‖ height: 30 bits ‖ number: 28 bits ‖ try: 5 bits
//
// Before a chain had orders, a plain nonce stood for one. That has a single try, and stores and histories still hold some.

import { bech32m } from "@scure/base";
import { Reader, u64 } from "./bytes";
import { KestrelError } from "./errors";

/** The nonce of its first try. */
export type Order = bigint;

export const lastTry = 31n;
const firstTry = 1n << 63n;
const tryBits = 5n;
const numberBits = 28n;

/** Only the low 28 bits of `number` count. */
export function newOrder(height: bigint, number: bigint): Order {
  return firstTry | (newPlainOrder(height, number) << tryBits);
}

export function newPlainOrder(height: bigint, number: bigint): Order {
  return (height << numberBits) | (number % (1n << numberBits));
}

export function isPlain(nonce: bigint): boolean {
  return nonce < firstTry;
}

/** The base height at which an order was drawn. */
export function heightOf(order: Order): bigint {
  return (isPlain(order) ? order : (order - firstTry) >> tryBits) >> numberBits;
}

export function numberOf(order: Order): bigint {
  return (isPlain(order) ? order : order >> tryBits) % (1n << numberBits);
}

/** Counting leaves no gap in the account's window. */
export function orderAfter(order: Order): Order {
  return nonceOf(order, lastTry) + 1n;
}

export function nonceOf(order: Order, tryNumber: bigint): bigint {
  return isPlain(order) ? order : order + tryNumber;
}

export function orderOf(nonce: bigint): Order {
  return nonce - tryOf(nonce);
}

export function tryOf(nonce: bigint): bigint {
  return isPlain(nonce) ? 0n : nonce & lastTry;
}

/** An order as people pass it on. It has a checksum because a mistyped one would be another purchase. */
export function formatOrder(order: Order): string {
  return bech32m.encode("ord", bech32m.toWords(u64(order)));
}

/** The order of base money for another key has a prefix of its own, so that no purchase has a name on both layers. */
export function formatBaseOrder(order: Order): string {
  return bech32m.encode("base", bech32m.toWords(u64(order)));
}

export function decodeOrder(text: string, prefix: "ord" | "base" = "ord"): Order | undefined {
  const decoded = bech32m.decodeUnsafe(text);
  if (!decoded || decoded.prefix !== prefix) return undefined;
  const bytes = bech32m.fromWordsUnsafe(decoded.words);
  if (!bytes || bytes.length !== 8) return undefined;
  const nonce = new Reader(bytes).u64();
  return tryOf(nonce) === 0n ? nonce : undefined;
}

/** Reads an order that a person gave, in lower or upper case. */
export function parseOrder(text: string): Order {
  const order = decodeOrder(text);
  if (order === undefined) throw new KestrelError("bad_order", "this is not an order, or it has a typo");
  return order;
}

/** Reads what `formatBaseOrder` wrote, as the intent that repeats its transfer or deposit. */
export function parseBaseOrder(text: string): { order: Order; isBaseOrder: true } {
  const order = decodeOrder(text, "base");
  if (order === undefined) throw new KestrelError("bad_order", "this is not an order of base money, or it has a typo");
  return { order, isBaseOrder: true };
}

/** A rollup account's nonces as a base node has executed them, in a block that no reorg can reach. */
export interface NonceWindow {
  /** The rollup's clock in that block. */
  clock: bigint;
  /** Of the plain nonces. */
  nextNonce: bigint;
  /** The plain ones first. Once any try has been used, all the unused tries follow. */
  gaps: { from: bigint; to: bigint }[];
}

/** Whether no try of an order can run any more. That does not show that it was paid. */
export function isClosed(window: NonceWindow, order: Order): boolean {
  return isUsed(window, nonceOf(order, lastTry));
}

/** The lowest try of an open order that can still run. */
export function nextTry(window: NonceWindow, order: Order): bigint {
  let next = 0n;
  while (next < lastTry && isUsed(window, nonceOf(order, next))) next++;
  return next;
}

/** Whether a drawn order is closed, and not merely forgotten. An account forgets the lowest of those first. */
export function isUsedUp(window: NonceWindow, order: Order): boolean {
  return isClosed(window, order) && window.gaps.some(({ from }) => isPlain(from) === isPlain(order) && from < order);
}

/** Whether one try can run no more. While its order is open, that shows that it was declined. */
export function isUsed({ nextNonce, gaps }: NonceWindow, nonce: bigint): boolean {
  if (gaps.some(({ from, to }) => from <= nonce && nonce < to)) return false;
  return isPlain(nonce) ? nonce < nextNonce : gaps.some(({ from }) => !isPlain(from));
}

/** Whether a run on the rollup that failed like this shows that its try, and every earlier one, is never charged. */
export function endsTry(nonce: bigint, failure = ""): boolean {
  return !isPlain(nonce) && ["insufficient_funds", "below_fee", "expired", "declined"].includes(failure);
}
