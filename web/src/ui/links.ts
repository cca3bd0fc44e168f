// A payment link is the wallet's address with #pay=KEY, and perhaps &amount=2.75 and &name=Kiosk.
// A browser keeps what follows # to itself, so the site does not see it.

import { isUsableKey, type Key, Saved } from "../client";
import { decimal, parseMoney, short } from "./format";

const longestName = 40;
const maxNames = 200;

export interface Bill {
  to: Key;
  amount?: bigint;
  /** Whoever made the link chose this. Nothing vouches for it. */
  name?: string;
}

export function linkOf({ to, amount, name }: Bill): string {
  const fields = new URLSearchParams({ pay: to });
  if (amount) fields.set("amount", decimal(amount));
  if (name) fields.set("name", name);
  return new URL(`./#${fields}`, location.href).href;
}

/** Reads a payment link, from this site or any other, or a bare address. */
export function parseBill(text: string): Bill | undefined {
  const fields = new URLSearchParams(text.trim().split("#")[1]);
  const to = (fields.get("pay") ?? text).trim().toLowerCase();
  const amount = parseMoney(fields.get("amount") ?? "0");
  // Invisible characters could turn the text that follows a name back to front.
  const name = fields.get("name")?.replace(/\p{C}/gu, "").trim().slice(0, longestName);
  return isUsableKey(to) && amount !== undefined ? { to, amount: amount || undefined, name } : undefined;
}

const names = new Saved<[Key, string][]>(localStorage, "kestrel.names", []);

export function rememberName({ to, name }: Bill): void {
  if (name)
    names.update((all) => [[to, name] as [Key, string], ...all.filter(([key]) => key !== to)].slice(0, maxNames));
}

/** The name on the last link by which this browser paid a key, or else the key in short. */
export function nameOf(key: Key): string {
  return new Map(names.get()).get(key) ?? short(key);
}
