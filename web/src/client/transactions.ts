// What a wallet sends: docs/protocol.md, section 5.

import { concat, fromHex, type Hash, hash, hashSize, type Key, Reader, tags, toHex, u32, u64 } from "./bytes";
import type { Header } from "./chain";
import { KestrelError } from "./errors";
import { isUsableKey, type Signer, verify } from "./keys";
import { checkProof, followPath, type Proof } from "./proofs";

const kinds = { pay: 1, burn: 2, transfer: 3, deposit: 4, fallback: 6, claim: 8, exit: 9 } as const;
/** The payments and burns of version 5 that have a kind byte of their own. */
const variants: Record<number, { kind: "pay" | "burn"; forced: boolean; isRefund: boolean }> = {
  12: { kind: "pay", forced: true, isRefund: false },
  13: { kind: "burn", forced: true, isRefund: false },
  14: { kind: "pay", forced: false, isRefund: true },
  15: { kind: "pay", forced: true, isRefund: true },
};
/** A refund's amount and its expiry have four bytes each, which leaves eight for its sale. */
export const largestRefund = 2n ** 32n - 1n;
const signatureSize = 64;
const longestPath = 64;

/** As the amount of a burn, the whole balance. */
export const everything = 0n;
/** The largest amount. */
export const largest = 2n ** 63n - 1n;
/** How many blocks ahead a wallet sets the expiry. */
export const lifetime = 43_200n;
/** How many blocks after the height that it signs a block may still take an exit. This one is a rule. */
export const exitLifetime = 43_200n;

export interface Request {
  kind: "pay" | "burn" | "transfer" | "deposit" | "exit";
  from: Key;
  to: Key;
  amount: bigint;
  nonce: bigint;
  expiry: bigint;
  /** A payment or a burn of the kind that only the queue takes. */
  forced?: boolean;
  /** A payment that refunds the sale with this order. */
  sale?: bigint;
}

/** A request as it is stored, in hexadecimal. */
export interface Signed {
  id: Hash;
  encoded: string;
}

export interface Burn {
  /** Whether an exit made the burn. */
  exit: boolean;
  /** The index of the account that burned it. */
  sender: number;
  recipient: Key;
  amount: bigint;
  /** The ID of the request that burned it. */
  burn: Hash;
}

export interface Claim extends Burn {
  tag: bigint;
  proof: Proof;
}

/** Whether requests of a kind take money off the rollup, to be claimed on the base chain. */
export function burns(kind: string): boolean {
  return kind === "burn" || kind === "exit";
}

/** Whether requests of a kind spend from the base account, whose orders are apart from the rollup account's. */
export function isOnBase(kind: string): boolean {
  return kind === "transfer" || kind === "deposit";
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
  const kind = wanted.find((name) => kinds[name] === number || variants[number]?.kind === name);
  if (!kind) throw new KestrelError("wrong_kind");
  return [kind, read];
}

export function signRequest(chain: Hash, signer: Signer, request: Omit<Request, "from">): Uint8Array {
  const { kind, to, amount, nonce, expiry, forced = false, sale } = request;
  if (amount > largest) throw new KestrelError("overflow");
  if (amount === 0n && !burns(kind)) throw new KestrelError("zero_amount");
  if (!isUsableKey(to)) throw new KestrelError("bad_key");
  const isRefund = sale !== undefined;
  const [variant] =
    Object.entries(variants).find(([, it]) => it.kind === kind && it.forced === forced && it.isRefund === isRefund) ??
    [];
  const numbers = isRefund
    ? [u32(Number(amount)), u64(sale), u64(nonce), u32(Number(expiry))]
    : [u64(amount), u64(nonce), u64(expiry)];
  const message = concat(
    fromHex(chain),
    Uint8Array.of(Number(variant ?? kinds[kind])),
    fromHex(signer.key),
    fromHex(to),
    ...numbers,
  );
  return concat(message, signer.sign(message));
}

export function sign(chain: Hash, signer: Signer, request: Omit<Request, "from">): Signed {
  const encoded = signRequest(chain, signer, request);
  return { id: idOf(encoded), encoded: toHex(encoded) };
}

/** What a phone shows at a gate: a payment, and its payer's signature of the ID, which is never posted. */
export function ticketOf(payer: Signer, payment: Uint8Array): Uint8Array {
  return concat(payment, payer.sign(concat(new TextEncoder().encode("kestrel admit "), fromHex(idOf(payment)))));
}

/** An exit burns all that the account holds, for the base account of the same key. It signs a height, and no nonce. */
export function signExit(chain: Hash, signer: Signer, height: bigint): Uint8Array {
  const expiry = height + exitLifetime;
  return signRequest(chain, signer, { kind: "exit", to: signer.key, amount: everything, nonce: 0n, expiry });
}

export function decodeRequest(chain: Hash, encoded: Uint8Array): Request {
  const [kind, read] = open(chain, encoded, "pay", "burn", "transfer", "deposit", "exit");
  const { forced, isRefund } = variants[encoded[hashSize]!] ?? {};
  const parties = { kind, from: read.key(), to: read.key(), ...(forced && { forced }) };
  const request: Request = isRefund
    ? { ...parties, amount: BigInt(read.u32()), sale: read.u64(), nonce: read.u64(), expiry: BigInt(read.u32()) }
    : { ...parties, amount: read.u64(), nonce: read.u64(), expiry: read.u64() };
  read.bytes(signatureSize);
  read.end(request);
  if (kind === "exit" && !isWellFormedExit(request)) {
    throw new KestrelError("malformed", "an exit pays its signer, and has amount 0 and nonce 0");
  }
  return request;
}

function isWellFormedExit({ from, to, amount, nonce, expiry }: Request): boolean {
  return to === from && amount === everything && nonce === 0n && expiry >= exitLifetime;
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
  const origin = concat(Uint8Array.of(claim.exit ? kinds.exit : kinds.burn), u32(claim.sender));
  return concat(origin, fromHex(claim.recipient), u64(claim.amount), fromHex(claim.burn));
}

export function encodeClaim(chain: Hash, claim: Claim): Uint8Array {
  const { index, size, path } = claim.proof;
  return encode(chain, "claim", encodeBurn(claim), u64(claim.tag), u64(index), u64(size), ...path.map(fromHex));
}

/** Reads one entry of the burn log. */
export function readBurn(read: Reader): Burn {
  const kind = read.u8();
  if (kind !== kinds.burn && kind !== kinds.exit) throw new KestrelError("malformed", "only a burn or an exit burns");
  return {
    exit: kind === kinds.exit,
    sender: read.u32(),
    recipient: read.key(),
    amount: read.u64(),
    burn: read.hash(),
  };
}

export function decodeClaim(chain: Hash, encoded: Uint8Array): Claim {
  const [, read] = open(chain, encoded, "claim");
  const burn = { ...readBurn(read), tag: read.u64() };
  const proof: Proof = { index: read.u64(), size: read.u64(), path: [] };
  while (read.left > 0 && proof.path.length < longestPath) proof.path.push(read.hash());
  const claim = read.end({ ...burn, proof });
  followPath(burnLeaf(claim), proof); // only to see that the path fits
  return claim;
}

/** Checks a claim against the burn root of one header. */
export function checkClaim(claim: Claim, { settled }: Header): void {
  checkProof(burnLeaf(claim), claim.proof, settled.burns, settled.burnRoot);
}

export function burnLeaf(claim: Claim): Hash {
  return hash(tags.burn, encodeBurn(claim));
}
