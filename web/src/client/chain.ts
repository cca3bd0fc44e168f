// A chain's parameters and its headers: docs/protocol.md, sections 4 and 9.

import { type Hash, hash, hashSize, keySize, Reader, tags } from "./bytes";

/** Blocks until a queue entry is eligible, and until a batch is final. */
export const finalityDepth = 64n;
export const deepestReorg = 40n;
/** An entry is overdue, and open to anyone's fallback, this long before its deadline. */
const fallbackWindow = 48n;

export interface Params {
  chain: Hash;
  development: boolean;
  blockMs: number;
  /** D: the blocks within which a queue entry is processed. */
  deadline: bigint;
  /** The blocks after which anyone may process it. */
  overdueAfter: bigint;
  /** What a transfer or a deposit costs, and how much more if it opens an account. */
  fees: { flat: bigint; opening: bigint };
}

export function decodeParams(encoded: Uint8Array): Params {
  const read = new Reader(encoded);
  read.bytes(hashSize); // the salt
  const development = read.u8() === 1;
  read.bytes(keySize); // the sequencer
  const blockMs = Number(read.u64()) / 1e6;
  const deadline = read.u64();
  read.bytes(11 * 4); // the limits of a block, of the backlog and of the accounts
  read.bytes(keySize); // the fee account
  const fees = { flat: read.u64(), opening: read.u64() };
  read.u64(); // the gap bond
  read.bytes(hashSize); // the hash of the first accounts
  const chain = hash(tags.params, encoded);
  return read.end({ chain, development, blockMs, deadline, overdueAfter: deadline - fallbackWindow, fees });
}

/** What it costs to send base money to an account. */
export function transferFee({ fees }: Params, to: { opened: boolean; exists: boolean }): bigint {
  return to.opened || to.exists ? fees.flat : fees.flat + fees.opening;
}

export type Header = ReturnType<typeof decodeHeader>;

export function decodeHeader(encoded: Uint8Array) {
  const read = new Reader(encoded);
  return read.end({
    hash: hash(tags.header, encoded),
    height: read.u64(),
    parent: read.hash(),
    fork: read.u64(),
    timeMs: Number(read.u64()),
    transactions: read.hash(),
    locked: read.u64(),
    claimed: read.u64(),
    queueLength: read.u64(),
    queueHash: read.hash(),
    batchNumber: read.u64(),
    batchId: read.hash(),
    batchClock: read.u64(),
    clock: read.u64(),
    processed: read.u64(),
    /** The rollup as it was 64 blocks earlier, which is final. */
    settled: {
      height: read.u64(),
      batchNumber: read.u64(),
      batchId: read.hash(),
      clock: read.u64(),
      position: read.u64(),
      accounts: read.u64(),
      stateRoot: read.hash(),
      burns: read.u64(),
      burnRoot: read.hash(),
      supply: read.u64(),
      burned: read.u64(),
    },
  });
}
