// A payment link is the wallet's URL with #pay=ADDRESS, and perhaps &amount=2.75, &name=Kiosk and &order=ord1….
// A browser keeps what follows # to itself, so the site does not see it.

import type { Key } from "./bytes";
import { KestrelError } from "./errors";
import { addressOf, keyOf } from "./keys";
import { decimal } from "./money";
import { formatOrder, type Order } from "./orders";
import { largest } from "./transactions";

export interface Bill {
  to: Key;
  /** With none, the payer chooses. */
  amount?: bigint;
  /** Whoever made the link chose this. Nothing vouches for it. */
  name?: string;
  /** A link with one is for one sale. A printed code has none. */
  order?: Order;
}

/** The link that opens a bill in the wallet of a site. */
export function paymentLink(site: string, { to, amount, name, order }: Bill): string {
  if (!["bigint", "undefined"].includes(typeof amount)) throw new KestrelError("malformed", "an amount is a bigint");
  if (amount === 0n) throw new KestrelError("zero_amount", "for a bill of any amount, leave the amount out");
  if (amount !== undefined && (amount < 0n || amount > largest)) throw new KestrelError("overflow");
  const fields = new URLSearchParams({ pay: addressOf(keyOf(to)) });
  if (amount) fields.set("amount", decimal(amount));
  if (name) fields.set("name", name);
  if (order !== undefined) fields.set("order", formatOrder(order));
  return new URL(`./#${fields}`, site).href;
}
