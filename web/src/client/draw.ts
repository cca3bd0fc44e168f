// Which order a new purchase gets. It is pure.

import { max, min } from "./bytes";
import { deepestReorg } from "./chain";
import { heightOf, newOrder, type Order, orderAfter } from "./orders";

/** For how many blocks a wallet counts on from one draw. */
const runLife = 21_600n;
/** The highest that an order can name. */
const maxHeight = (1n << 30n) - 2n;

/** What a new order depends on. It is of one key, on one layer of one chain. */
export interface Drawing {
  /** The last that this program drew or counted, unless the one after it may be closed. */
  last?: Order;
  height: bigint;
  /** The account's opening closes no order from this height on. */
  opening?: bigint;
  random: bigint;
}

/** It counts on if it can, since each draw costs the account a gap. */
export function draw({ last, opening, random, ...chain }: Drawing): Order {
  let height = min(chain.height, maxHeight);
  const run = last !== undefined && height < heightOf(last) + runLife ? last : undefined;
  const lowest = min(opening ?? height, maxHeight);
  height = max(height, lowest);
  if (run !== undefined && heightOf(run) >= lowest && heightOf(run) <= height + deepestReorg) return orderAfter(run);
  return newOrder(height, random);
}

/**
 * The height to sign at, some time after the wallet last heard one. A ticket is good if that is from a lifetime below
 * the truth to just above it. So the guess trails the clock, and the chain or the clock may be out by that much.
 */
export function guessHeight(heard: bigint, sinceMs: number, blockMs: number, trail: bigint): bigint {
  return heard + max(0n, BigInt(Math.floor(sinceMs / blockMs)) - trail);
}
