// Reads the JSON of an office's answers. Each function throws `malformed` for anything but what it names.

import { fromHex, type Key } from "./bytes";
import { KestrelError } from "./errors";
import { decodeAddress, statement, verify } from "./keys";

export type Fields = Record<string, unknown>;

/** Reads a file whose first line signs the rest. Whether to trust its signer is for the caller to say. */
export function parseSigned(topic: "agency" | "statement", file: string): { signer: Key; fields: Fields } {
  const [, named, address = "", signature = "", body = ""] =
    /^kestrel (\w+) 1 (\S+) ([0-9a-f]{128})\n(.*)$/s.exec(file) ?? [];
  const signer = decodeAddress(address);
  if (!signer || named !== topic) throw new KestrelError("malformed", `this is no signed ${topic} file`);
  if (!verify(signer, statement(topic, new TextEncoder().encode(body)), fromHex(signature))) {
    throw new KestrelError("bad_signature", `the ${topic} file has been changed since it was signed`);
  }
  return { signer, fields: parseObject(body) };
}

export function parseObject(json: string): Fields {
  try {
    return { ...JSON.parse(json) };
  } catch {
    throw unreadable();
  }
}

export function text(value: unknown): string {
  if (typeof value !== "string") throw unreadable();
  return value;
}

export function whole(value: unknown): number {
  if (typeof value !== "number" || !Number.isSafeInteger(value) || value < 0) throw unreadable();
  return value;
}

/** They may be negative. */
export function cents(value: unknown): bigint {
  if (typeof value !== "number" || !Number.isSafeInteger(value)) throw unreadable();
  return BigInt(value);
}

/** A list that is left out is empty. */
export function list<Item>(value: unknown, read: (fields: Fields) => Item): Item[] {
  const items = value ?? [];
  if (!Array.isArray(items)) throw unreadable();
  return items.map((item) => read({ ...item }));
}

export function unreadable(): KestrelError {
  return new KestrelError("malformed", "the office's answer cannot be read");
}
