// The addresses of the other phones of a wallet's words. With them a page can find her money, though not spend it.

import { findUsed, type Key, type Network, type Order, Saved } from "@kestrel-transit/client";
import { forgiving } from "@kestrel-transit/client/store";
import { storage } from "./storage";

interface PhoneBook {
  /** All that a phone may have, whether or not one does yet. */
  addresses: Key[];
  /** Those that have been seen to hold money. */
  used: Key[];
  /** Those of which she has said that she still uses them. */
  kept: Key[];
}

export function phoneBookOf(own: Key): Saved<PhoneBook> {
  return new Saved<PhoneBook>(forgiving(storage), `kestrel.phones.${own}`, { addresses: [], used: [], kept: [] });
}

/** The orders of the top-ups that a phone has made with a key that it drew. It is null for any other key. */
export function ownTopUps(own: Key): Saved<Order[] | null> {
  return new Saved<Order[] | null>(forgiving(storage), `kestrel.topUps.${own}`, null);
}

/** Notes the phones that have come into use, and gives all the others that are. */
export async function findOtherPhones(network: Network, own: Key, withBurns = false): Promise<Key[]> {
  const book = phoneBookOf(own);
  const { addresses, used } = book.get();
  const unused = addresses.filter((key) => key !== own && !used.includes(key));
  const found = (await findUsed(network, unused, withBurns)).map(({ key }) => key);
  if (found.length > 0) book.update((now) => ({ ...now, used: [...new Set([...now.used, ...found])] }));
  return [...used, ...found].filter((key) => key !== own);
}
