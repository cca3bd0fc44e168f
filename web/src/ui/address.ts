// A form that sends money keeps its order in the page's address, from before anything is sent until it is closed.
// So the same address is the same purchase after a reload, in a reopened tab, with no storage and on another device.

import { addressOf, formatOrder, type Key, type Order } from "@kestrel-transit/client";
import type { Terms } from "@kestrel-transit/client/purchase";
import { attempt } from "./controls";
import { decimal } from "./format";
import { type Bill, parseLink } from "./links";

/** A payment's address is a payment link. The others name their form and its account, and open for no other. */
export function putInAddress(kind: Terms["kind"], from: Key, bill: Bill & { order: Order }): void {
  const fields = new URLSearchParams(kind === "pay" ? {} : { form: kind, from: addressOf(from) });
  fields.set(kind === "pay" ? "pay" : "to", addressOf(bill.to));
  if (bill.amount) fields.set("amount", decimal(bill.amount));
  if (bill.name) fields.set("name", bill.name);
  fields.set("order", formatOrder(bill.order));
  history.replaceState(history.state, "", `#${fields}`);
}

/** The form, other than a payment's, that was open when the page's address was last set. */
export function formInAddress(kind: Terms["kind"], from: Key): Bill | undefined {
  const fields = new URLSearchParams(location.hash.slice(1));
  if (fields.get("form") !== kind || fields.get("from") !== addressOf(from)) return undefined;
  fields.set("pay", fields.get("to") ?? "");
  return attempt(() => parseLink(`#${fields}`)).value;
}

export function clearAddress(): void {
  history.replaceState(history.state, "", location.pathname + location.search);
}
