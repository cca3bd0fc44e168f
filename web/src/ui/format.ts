// Amounts as money, waits as time, and keys as addresses.

import type { Key } from "@kestrel-transit/client/bytes";
import { addressOf } from "@kestrel-transit/client/keys";
import { decimal } from "@kestrel-transit/client/money";

export { decimal, parseMoney } from "@kestrel-transit/client/money";

/** Cents as people read them, such as $1,234.50. */
export function money(cents: bigint): string {
  return cents < 0n ? `−${money(-cents)}` : `$${decimal(cents).replace(/\B(?=(\d{3})+\.)/g, ",")}`;
}

/** A length of time, no more exact than is useful: 45 s, 2 min 8 s, 28 min, 1 h 5 min. */
export function duration(ms: number): string {
  const seconds = Math.max(1, Math.ceil(ms / 1000));
  const minutes = Math.round(seconds / 60);
  const pair = (large: string, small: number, unit: string) => (small === 0 ? large : `${large} ${small}\u00a0${unit}`);
  if (seconds < 60) return `${seconds}\u00a0s`;
  if (seconds < 300) return pair(`${Math.floor(seconds / 60)}\u00a0min`, seconds % 60, "s");
  if (minutes < 60) return `${minutes}\u00a0min`;
  return pair(`${Math.floor(minutes / 60)}\u00a0h`, minutes % 60, "min");
}

/** A time of day, and its date unless that is today. */
export function moment(timeMs: number): string {
  const time = new Date(timeMs);
  const date = time.toDateString() === new Date().toDateString() ? {} : ({ month: "short", day: "numeric" } as const);
  return time.toLocaleString(undefined, { ...date, hour: "numeric", minute: "2-digit" });
}

/** A date, with its year. */
export function day(timeMs: number): string {
  return new Date(timeMs).toLocaleDateString(undefined, { dateStyle: "medium" });
}

/** How long some blocks take. */
export function wait(blocks: bigint | number, blockMs: number): string {
  return duration(Number(blocks) * blockMs);
}

/** Enough of an address to tell it from others at a glance. It ends with the whole checksum. */
export function shortAddress(key: Key): string {
  const address = addressOf(key);
  return `${address.slice(0, 8)}…${address.slice(-6)}`;
}

/** Enough of a hash or an ID to tell it from others at a glance. */
export function short(hex: string): string {
  return `${hex.slice(0, 6)}…${hex.slice(-4)}`;
}
