// The addresses of the other phones of a wallet's words. With them a page can find her money, though not spend it.

import { type Key, Saved } from "@kestrel-transit/client";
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
