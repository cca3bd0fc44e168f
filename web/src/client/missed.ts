// Requests that went missing and came back. Her payee may have told her of each, so each stops one order to him.

import type { Purpose } from "./nonces";

export interface Missed extends Pick<Purpose, "amount"> {
  /** It went missing, and has not yet stopped an order to its payee. */
  missed?: boolean;
  /** The amount of an order that another has stopped. This one lets that through, and keeps its stop for its own repeat. */
  lets?: bigint;
}

/** What to record of the missed requests to a payee once an order has been stopped. If nothing, it is not stopped. */
export function stopAt<Item extends Missed>(amount: bigint, missed: Item[]): [Item, Partial<Missed>][] {
  const stopper = missed.find((item) => item.amount === amount) ?? missed.find(({ lets }) => lets !== amount);
  if (!stopper) return [];
  return missed.map((item) => [item, item === stopper ? { missed: false, lets: undefined } : { lets: amount }]);
}
