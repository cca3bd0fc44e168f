// Keys and signatures: docs/protocol.md, section 3.

import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { fromHex, type Key, toHex } from "./bytes";
import { KestrelError } from "./errors";

const ed25519Prefix = "01";

/** The points of small order, for which anyone can sign. */
const smallOrder = [
  "0000000000000000000000000000000000000000000000000000000000000000",
  "0100000000000000000000000000000000000000000000000000000000000000",
  "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
  "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
  "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
  "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
  "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

export function isUsableKey(text: string): text is Key {
  if (!/^01[0-9a-f]{64}$/.test(text)) return false;
  const point = fromHex(text).subarray(1);
  point[31]! &= 0x7f;
  return !smallOrder.includes(toHex(point));
}

export class Signer {
  readonly key: Key;
  readonly #seed: Uint8Array;

  /** Takes a private key in the form that `kestrel key export` prints, or else makes a new one. */
  constructor(secret = toHex(ed25519.utils.randomSecretKey())) {
    const digits = secret.replace(/\s/g, "");
    if (!/^[0-9a-f]{64}$/i.test(digits)) throw new KestrelError("malformed", "a private key is 64 hexadecimal digits");
    this.#seed = fromHex(digits);
    this.key = ed25519Prefix + toHex(ed25519.getPublicKey(this.#seed));
  }

  secret(): string {
    return toHex(this.#seed);
  }

  sign(message: Uint8Array): Uint8Array {
    return ed25519.sign(message, this.#seed);
  }
}

/** One of a development chain's well-known accounts, such as alice or metro. Anyone can sign for these. */
export function named(name: string): Signer {
  return new Signer(toHex(sha256(new TextEncoder().encode(`kestrel development name ${name}`))));
}

export function verify(key: Key, message: Uint8Array, signature: Uint8Array): boolean {
  return (
    key.startsWith(ed25519Prefix) && ed25519.verify(signature, message, fromHex(key).subarray(1), { zip215: true })
  );
}
