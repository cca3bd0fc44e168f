import { addressOf, type Key } from "@kestrel-transit/client";
import { decimal } from "./format";

/** Leaves for the page of the agency's payment provider, which tells the office and then leads back here: docs/office.md. */
export function goToCheckout(checkout: string, key: Key, amount: bigint): void {
  const url = new URL(checkout, location.href);
  url.searchParams.set("address", addressOf(key));
  url.searchParams.set("amount", decimal(amount));
  url.searchParams.set("back", location.href);
  location.assign(url);
}
