// Merkle proofs: docs/protocol.md, section 8.

import { fromHex, type Hash, hash, hashSize, type Key, tags, u64 } from "./bytes";
import { KestrelError } from "./errors";

export interface Proof {
  index: bigint;
  size: bigint;
  path: Hash[];
}

/** Hashes have one length. Without this check, a prover could move bytes from one field to the next. */
function hashBytes(text: string | undefined): Uint8Array {
  if (text?.length !== 2 * hashSize) throw new KestrelError("bad_proof", "a hash is missing");
  return fromHex(text);
}

export function accountLeaf(key: Key, state: { balance: bigint; nextNonce: bigint; gapsHash: Hash }): Hash {
  return hash(tags.account, fromHex(key), u64(state.balance), u64(state.nextNonce), hashBytes(state.gapsHash));
}

/** Returns the root that a path leads to. */
export function followPath(leaf: Hash, { index, size, path }: Proof): Hash {
  if (index >= size) throw new KestrelError("bad_proof", "the index is outside the tree");
  const siblings = [...path];
  let node = leaf;
  for (let last = size - 1n; last > 0n; index /= 2n, last /= 2n) {
    if (index % 2n === 1n) node = hash(tags.node, hashBytes(siblings.shift()), fromHex(node));
    else if (index < last) node = hash(tags.node, fromHex(node), hashBytes(siblings.shift()));
  }
  if (siblings.length > 0) throw new KestrelError("bad_proof", "the path is too long");
  return node;
}

/** Checks a leaf against a header's tree. The size counts too: in another tree the same path can fit another index. */
export function checkProof(leaf: Hash, proof: Proof, size: bigint, root: Hash): void {
  if (proof.size !== size || followPath(leaf, proof) !== root) {
    throw new KestrelError("bad_proof", "the proof does not match the base chain's header");
  }
}
