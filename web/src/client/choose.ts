// What a wallet signs for a purchase. It is pure: the wallet gathers the facts from its own records, and acts on the
// answer. The command line has the same functions, and docs/order-cases.json holds both to the same answers.

import { max, min } from "./bytes";
import { deepestReorg } from "./chain";
import {
  heightOf,
  isPlain,
  lastTry,
  newOrder,
  newPlainOrder,
  nonceOf,
  type Order,
  orderAfter,
  orderOf,
  tryOf,
} from "./orders";
import { isOnBase, lifetime, type Request } from "./transactions";

/** For how many blocks a wallet counts on from one draw. */
const runLife = 21_600n;
/** The highest that an order can name. */
const maxHeight = (1n << 30n) - 2n;

/** What the rider was last told of a request. */
export type Told =
  | "sending" // nothing yet: whoever asked for it is still waiting
  | "unanswered" // nothing, or that it may have gone through
  | "handed_out" // she was given its bytes
  | "untaken" // nobody took it
  | "unpaid" // it was declined, failed, was dropped or was reverted
  | "taken" // it is confirmed, or in a block
  | "closed"; // its order is over

export type Purchase = Pick<Request, "kind" | "to" | "amount">;

/** Whether a request that has a purchase's order pays for it. Any kind does, unless she is moving her own money. */
export function paysFor(
  request: Pick<Request, "kind" | "from" | "to">,
  { kind, to }: Omit<Purchase, "amount">,
): boolean {
  return request.to === to && (request.kind === kind || request.from !== to);
}

export interface Signed extends Purchase {
  nonce: bigint;
  told: Told;
  /** The wallet was given its order, and did not choose it. */
  bill?: boolean;
}

/** What a new order depends on. */
export interface Drawing {
  /** The last that the wallet drew or counted. */
  last?: Order;
  /** The wallet has since signed a bill or heard `nonce_used`, or cannot be sure that `last` is the last. */
  runEnded?: boolean;
  ordersOn: boolean;
  height: bigint;
  /** The account's opening closes no order from this height on. */
  opening?: bigint;
  random: bigint;
}

/** All that a choice depends on. They are of one key, on one layer of one chain. */
export interface Facts extends Purchase, Drawing {
  /** The one that she names. */
  order?: Order;
  /** She says that it repeats nothing. */
  isNew?: boolean;
  /** It is only signed. */
  ticket?: boolean;
  /** Oldest first. */
  earlier: Signed[];
}

export type Choice =
  | { do: "sign"; nonce: bigint }
  /** `earlier` indexes the facts'. This one is the purchase. */
  | { do: "resend"; earlier: number }
  /** It may be the purchase. Send it again. If it is refused, choose again, and otherwise ask her. */
  | { do: "settle"; earlier: number }
  /** It is another purchase, and has paid the order that she names. */
  | { do: "stop"; earlier: number };

export function choose(facts: Facts): Choice {
  if (facts.order !== undefined) return retry(facts, facts.order);
  if (facts.isNew || facts.ticket) return { do: "sign", nonce: nextOrder(facts) };
  let unpaid: Signed | undefined;
  for (const [i, request] of facts.earlier.entries()) {
    const { kind, to, amount, nonce, told, bill } = request;
    if (kind !== facts.kind || to !== facts.to || standing(facts, orderOf(nonce)) !== i) continue;
    if (told === "unanswered") return { do: "settle", earlier: i };
    if (bill || (told !== "unpaid" && told !== "untaken")) continue;
    // The newest of this amount, or else the newest.
    if (amount === facts.amount || unpaid?.amount !== facts.amount) unpaid = request;
  }
  return unpaid ? retry(facts, orderOf(unpaid.nonce)) : { do: "sign", nonce: nextOrder(facts) };
}

/** The request that speaks for an order: the newest that ended it, or else the newest. It is -1 if there is none. */
function standing({ earlier }: Facts, order: Order): number {
  const isTry = ({ nonce }: Signed) => orderOf(nonce) === order;
  const ending = earlier.findLastIndex((request) => isTry(request) && ["taken", "closed"].includes(request.told));
  return ending >= 0 ? ending : earlier.findLastIndex(isTry);
}

function retry(facts: Facts, order: Order): Choice {
  const earlier = standing(facts, order);
  if (earlier < 0) return { do: "sign", nonce: order };
  const { kind, to, amount, nonce, told } = facts.earlier[earlier]!;
  const isSame = kind === facts.kind && to === facts.to && amount === facts.amount;
  const noVerdict = told === "sending" || told === "unanswered" || told === "untaken";
  if (isSame && (told === "taken" || (noVerdict && !facts.ticket))) return { do: "resend", earlier };
  if (told === "taken") return { do: "stop", earlier };
  if (isOnBase(facts.kind)) return { do: "sign", nonce }; // where a refusal uses no try
  const tries = facts.earlier.filter((other) => orderOf(other.nonce) === order).map((other) => tryOf(other.nonce));
  return { do: "sign", nonce: nonceOf(order, min(max(0n, ...tries) + 1n, lastTry)) };
}

/** A new order. It counts on if it can, since each draw costs the account a gap. */
export function nextOrder({ last, runEnded, ordersOn, opening, random, ...chain }: Drawing): Order {
  let height = min(chain.height, maxHeight);
  if (last !== undefined && isPlain(last) === ordersOn) last = undefined;
  const run = last !== undefined && !runEnded && height < heightOf(last) + runLife ? last : undefined;
  if (!ordersOn) {
    if (run !== undefined) return orderAfter(run);
    // No rule bounds a plain nonce, so a false height may have closed all below it.
    return newPlainOrder(last === undefined ? height : max(height, heightOf(last) + 1n), random);
  }
  const lowest = min(opening ?? height, maxHeight);
  height = max(height, lowest);
  if (run !== undefined && heightOf(run) >= lowest && heightOf(run) <= height + deepestReorg) return orderAfter(run);
  return newOrder(height, random);
}

/**
 * The height to sign at, some time after the wallet last heard one. A ticket is good if that is from a lifetime below
 * the truth to just above it. So the guess trails the clock by half a lifetime, and the chain or the clock may be out
 * by that much in either direction. One that must have more left when it is shown needs a shorter `trail`.
 */
export function guessHeight(heard: bigint, sinceMs: number, blockMs: number, trail = lifetime / 2n): bigint {
  return heard + max(0n, BigInt(Math.floor(sinceMs / blockMs)) - trail);
}
