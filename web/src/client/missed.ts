// Requests that went missing and came back. Her payee may have told her of each, so each stops one order to him.

import { isAlike, type Purpose, type Signed } from "./nonces";

export interface Missed extends Pick<Purpose, "amount"> {
  /** It went missing, and has not yet stopped an order to its payee. */
  missed?: boolean;
  /** The amount of an order that another has stopped. This one lets that through once, and keeps its stop for its own repeat. */
  lets?: bigint;
}

/** The one of some requests to a payee that spends its stop on an order, if any. */
export function stopperOf<Item extends Missed>(amount: bigint, items: Item[]): Item | undefined {
  return items.find((item) => item.amount === amount) ?? items.find(({ lets }) => lets !== amount);
}

/** What to record of the missed requests to a payee once an order has been stopped. If nothing, it is not stopped. */
export function stopAt<Item extends Missed>(amount: bigint, missed: Item[]): [Item, Partial<Missed>][] {
  const stopper = stopperOf(amount, missed);
  if (!stopper) return [];
  return missed.map((item) => [item, item === stopper ? { missed: false, lets: undefined } : { lets: amount }]);
}

export interface Late extends Signed {
  /** As `lets`, of one that was turned away and may have been charged since. It is 0 if she has been told of it, and it lets nothing through. */
  letsBy?: bigint;
}

/**
 * Likewise for the requests that were turned away, and that a new one could no longer cancel. Any order is stopped for
 * one that is news, but only an order to its payee spends its stop. Those with one nonce share a stop, as only one ran.
 */
export function stopAtLate<Item extends Late>(wanted: Purpose, late: Item[]): [Item, Partial<Late>][] {
  const alike = late.filter((item) => isAlike(item, wanted));
  const stopper = stopperOf(
    wanted.amount,
    alike.map(({ amount, nonce, letsBy }) => ({ amount, nonce, lets: letsBy })),
  );
  if (!stopper && late.every(({ letsBy }) => letsBy !== undefined)) return [];
  return late.map((item) => {
    if (!alike.includes(item)) return [item, { letsBy: item.letsBy ?? 0n }];
    return [
      item,
      item.nonce === stopper?.nonce ? { replaceable: false, letsBy: undefined } : { letsBy: wanted.amount },
    ];
  });
}

/** What to record once an order is signed. The requests that let it through stop the next, whatever its amount. */
export function rearmAfter<Item extends Missed & Late>(
  order: Purpose,
  items: Item[],
): [Item, Partial<Missed & Late>][] {
  const lenient = items.filter((item) => isAlike(item, order) && (item.lets || item.letsBy));
  // With no `letsBy` it would be news again, and stop orders to others too.
  return lenient.map((item) => [item, { lets: undefined, letsBy: item.letsBy === undefined ? undefined : 0n }]);
}
