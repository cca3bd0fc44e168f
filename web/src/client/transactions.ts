// What a wallet sends: docs/protocol.md, section 5.

import { concat, fromHex, type Hash, hash, type Key, Reader, tags, u64 } from "./bytes";
import { KestrelError } from "./errors";
import { isUsableKey, type Signer, verify } from "./keys";
import { followPath, type Proof } from "./proofs";

const kinds = { pay: 1, burn: 2, transfer: 3, deposit: 4, fallback: 6, claim: 8 } as const;
const signatureSize = 64;
const longestPath = 64;

/** As the amount of a burn, the whole balance. */
export const everything = 0n;
/** The largest amount or nonce. */
export const largest = 2n ** 63n - 1n;
/** How many blocks ahead a wallet sets the expiry. */
export const lifetime = 43_200n;

export interface Request {
  kind: "pay" | "burn" | "transfer" | "deposit";
  from: Key;
  to: Key;
  amount: bigint;
  nonce: bigint;
  expiry: bigint;
}

export interface Claim {
  recipient: Key;
  amount: bigint;
  /** The ID of the request that burned it. */
  burn: Hash;
  tag: bigint;
  proof: Proof;
}

export function idOf(transaction: Uint8Array): Hash {
  return hash(tags.transaction, transaction);
}

function encode(chain: Hash, kind: keyof typeof kinds, ...fields: Uint8Array[]): Uint8Array {
  return concat(fromHex(chain), Uint8Array.of(kinds[kind]), ...fields);
}

/** Reads the start of a transaction, which must be of one of the wanted kinds. */
function open<Kind extends keyof typeof kinds>(chain: Hash, encoded: Uint8Array, ...wanted: Kind[]): [Kind, Reader] {
  const read = new Reader(encoded);
  const [named, number] = [read.hash(), read.u8()];
  if (named !== chain) throw new KestrelError("wrong_chain");
  const kind = wanted.find((name) => kinds[name] === number);
  if (!kind) throw new KestrelError("wrong_kind");
  return [kind, read];
}

export function signRequest(chain: Hash, signer: Signer, request: Omit<Request, "from">): Uint8Array {
  const { kind, to, amount, nonce, expiry } = request;
  if (amount > largest || nonce > largest) throw new KestrelError("overflow");
  if (amount === 0n && kind !== "burn") throw new KestrelError("zero_amount");
  if (!isUsableKey(to)) throw new KestrelError("bad_key");
  const message = encode(chain, kind, fromHex(signer.key), fromHex(to), u64(amount), u64(nonce), u64(expiry));
  return concat(message, signer.sign(message));
}

export function decodeRequest(chain: Hash, encoded: Uint8Array): Request {
  const [kind, read] = open(chain, encoded, "pay", "burn", "transfer", "deposit");
  const request = { kind, from: read.key(), to: read.key(), amount: read.u64(), nonce: read.u64(), expiry: read.u64() };
  read.bytes(signatureSize);
  return read.end(request);
}

export function isSigned(chain: Hash, request: Uint8Array): boolean {
  const { from } = decodeRequest(chain, request);
  return verify(from, request.subarray(0, -signatureSize), request.subarray(-signatureSize));
}

/** The batch that processes every queue entry up to a height. It needs no key and no state. */
export function encodeFallback(chain: Hash, clock: bigint): Uint8Array {
  return encode(chain, "fallback", u64(clock));
}

function encodeBurn(claim: Claim): Uint8Array {
  return concat(fromHex(claim.recipient), u64(claim.amount), fromHex(claim.burn));
}

export function encodeClaim(chain: Hash, claim: Claim): Uint8Array {
  const { index, size, path } = claim.proof;
  return encode(chain, "claim", encodeBurn(claim), u64(claim.tag), u64(index), u64(size), ...path.map(fromHex));
}

export function decodeClaim(chain: Hash, encoded: Uint8Array): Claim {
  const [, read] = open(chain, encoded, "claim");
  const burn = { recipient: read.key(), amount: read.u64(), burn: read.hash(), tag: read.u64() };
  const proof: Proof = { index: read.u64(), size: read.u64(), path: [] };
  while (read.left > 0 && proof.path.length < longestPath) proof.path.push(read.hash());
  const claim = read.end({ ...burn, proof });
  followPath(burnLeaf(claim), proof); // only to see that the path fits
  return claim;
}

export function burnLeaf(claim: Claim): Hash {
  return hash(tags.burn, encodeBurn(claim));
}
