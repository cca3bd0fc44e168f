// A small chain of version 5 in memory: blocks, the queue, batches, voids, the float, claims and reorgs. It is written
// from docs/protocol.md, and keeps only what a wallet can tell apart. Its state is a replay of its blocks.

import { concat, type Hash, type Key, max, toHex, u64 } from "../../src/client/bytes";
import { deepestReorg, finalityDepth } from "../../src/client/chain";
import { type Order, orderAfter, orderOf } from "../../src/client/orders";
import { decodeRequest, idOf, isOnBase, type Request } from "../../src/client/transactions";

export const chainId = "00".repeat(32);
export const deadline = 192n;
const firstTry = 1n << 63n;

export interface Tx extends Request {
  id: Hash;
  bytes: Uint8Array;
}

export function txOf(bytes: Uint8Array): Tx {
  return { ...decodeRequest(chainId, bytes), id: idOf(bytes), bytes };
}

/** An operation of a batch. */
export type Op = { advance: bigint } | { tx: Tx; mode: "pay" | "covered" | "void" };

interface Block {
  fork: bigint;
  requests: Tx[];
  fallback?: bigint;
  ops: Op[];
  after: Ledger;
}

export interface Run {
  tx: Tx;
  height: bigint;
  position: bigint;
  failure?: string;
  covered?: boolean;
  isVoid?: boolean;
  queueIndex?: number;
}

/** The lowest unused try of each order that has been touched. It is 32 once the order is closed. */
type Windows = Map<string, bigint>;

export class Ledger {
  balances = new Map<string, bigint>();
  windows: Windows = new Map();
  queue: { tx: Tx; height: bigint }[] = [];
  mined = new Map<Hash, { tx: Tx; height: bigint }>();
  runs: Run[] = [];
  processed = 0;
  clock = 0n;
  batchClock = 0n;

  clone(): Ledger {
    const { balances, windows, mined, queue, runs } = this;
    const maps = { balances: new Map(balances), windows: new Map(windows), mined: new Map(mined) };
    return Object.assign(new Ledger(), this, maps, { queue: [...queue], runs: [...runs] });
  }

  balance(key: Key, onBase: boolean): bigint {
    return this.balances.get(`${key} ${onBase}`) ?? 0n;
  }

  credit(key: Key, onBase: boolean, amount: bigint): void {
    this.balances.set(`${key} ${onBase}`, this.balance(key, onBase) + amount);
  }

  nextTry(key: Key, onBase: boolean, order: Order): bigint {
    return this.windows.get(`${key} ${onBase} ${order}`) ?? 0n;
  }

  use({ from, kind, nonce }: Tx, tries: bigint): void {
    this.windows.set(`${from} ${isOnBase(kind)} ${orderOf(nonce)}`, tries);
  }

  /** As a base node lists them. */
  gaps(key: Key): { from: bigint; to: bigint }[] {
    const orders = [...this.windows.keys()]
      .filter((name) => name.startsWith(`${key} false`))
      .map((name) => BigInt(name.split(" ")[2]!));
    const gaps = [];
    let from = firstTry;
    for (const order of orders.sort((a, b) => Number(a - b))) {
      if (from < order) gaps.push({ from, to: order });
      from = order + this.nextTry(key, false, order);
    }
    return orders.length > 0 ? [...gaps, { from, to: (1n << 64n) - 1n }] : [];
  }

  /** Why a request cannot be debited, if it cannot. */
  refusal({ from, kind, nonce, expiry, amount }: Tx, time: bigint): string | undefined {
    const unused = orderOf(nonce) + this.nextTry(from, isOnBase(kind), orderOf(nonce));
    if (unused === orderAfter(orderOf(nonce))) return "nonce_used";
    if (nonce < unused) return "declined";
    if (expiry < time) return "expired";
    return amount > this.balance(from, isOnBase(kind)) ? "insufficient_funds" : undefined;
  }

  /** Runs a payment or a burn on the rollup. */
  run(tx: Tx, mode: string, time: bigint, height: bigint, queueIndex?: number): Run {
    let failure = this.refusal(tx, time);
    if (mode === "void") failure ??= "insufficient_funds";
    const covered = mode === "covered" && failure !== undefined;
    if (!failure) this.credit(tx.from, false, -tx.amount);
    if (!failure || covered) {
      this.use(tx, 32n);
      this.credit(tx.to, tx.kind === "burn", tx.amount); // a burn is claimed at once, which no test here looks into
    } else if (failure === "insufficient_funds") {
      this.use(tx, tx.nonce - orderOf(tx.nonce) + 1n);
    }
    this.runs.push({
      tx,
      height,
      position: BigInt(this.runs.length),
      failure,
      covered,
      isVoid: mode === "void",
      queueIndex,
    });
    return this.runs.at(-1)!;
  }

  advance(clock: bigint, height: bigint): void {
    for (let entry; (entry = this.queue[this.processed]) && entry.height <= clock; this.processed++) {
      const { tx } = entry;
      if (tx.kind !== "deposit") this.run(tx, "pay", entry.height, height, this.processed);
      if (tx.kind !== "deposit") continue;
      this.credit(tx.to, false, tx.amount);
      this.runs.push({ tx, height, position: BigInt(this.runs.length), queueIndex: this.processed });
    }
    this.clock = max(this.clock, clock);
  }

  operate(op: Op, height: bigint): Run | undefined {
    if ("tx" in op) return this.run(op.tx, op.mode, this.batchClock, height);
    this.advance(op.advance, height);
    this.batchClock = max(this.batchClock, op.advance);
    return undefined;
  }

  /** Takes a request into a block, or says why not. */
  take(tx: Tx, height: bigint): string | undefined {
    if (this.mined.has(tx.id)) return undefined;
    if (!isOnBase(tx.kind) && !tx.forced) return "wrong_kind";
    const refusal = isOnBase(tx.kind) ? this.refusal(tx, height) : tx.expiry < height ? "expired" : undefined;
    if (refusal) return refusal;
    if (isOnBase(tx.kind)) {
      this.credit(tx.from, true, -tx.amount);
      this.use(tx, 32n);
    }
    if (tx.kind === "transfer") this.credit(tx.to, true, tx.amount);
    else this.queue.push({ tx, height });
    this.mined.set(tx.id, { tx, height });
    return undefined;
  }
}

export class Chain {
  readonly blocks: Block[];
  /** What the operator has answered, and no block holds. */
  unposted: Op[] = [];
  isOperatorUp = true;
  /** The last height that the operator has seen, while it confirms and cannot post. */
  cutOffAt?: bigint;
  /** No block up to this one can be reorged. */
  fixed = 0n;
  #fork = 0n;

  constructor(genesis: Ledger) {
    this.blocks = [{ fork: 0n, requests: [], ops: [], after: genesis }];
  }

  get height(): bigint {
    return BigInt(this.blocks.length - 1);
  }

  at(height = this.height): Ledger {
    return this.blocks[Number(max(0n, height))]!.after;
  }

  /** The state as the operator has confirmed it. */
  confirmed(): Ledger {
    const ledger = this.at().clone();
    for (const op of this.unposted) ledger.operate(op, this.height + 1n);
    return ledger;
  }

  /** Makes one block, and returns why it did not take the request, if it did not. */
  mine(request?: Tx): string | undefined {
    const height = this.height + 1n;
    const after = this.at().clone();
    const refusal = request && after.take(request, height);
    const overdue = height - deadline;
    const fallback =
      after.queue[after.processed] && after.queue[after.processed]!.height <= overdue ? overdue : undefined;
    if (fallback) after.advance(fallback, height);
    const isPosting = this.isOperatorUp && this.cutOffAt === undefined;
    const ops = isPosting ? [...this.unposted.splice(0), { advance: max(0n, height - finalityDepth) }] : [];
    for (const op of ops) after.operate(op, height);
    this.blocks.push({ fork: this.#fork, requests: request && !refusal ? [request] : [], fallback, ops, after });
    this.fixed = max(this.fixed, height - deepestReorg);
    return refusal;
  }

  /** Drops some blocks and makes one more than that. The operator posts the same operations again, when it can. */
  reorg(depth: bigint): void {
    const { height } = this;
    const dropped = this.blocks.splice(Number(max(this.fixed, height - depth) + 1n));
    this.unposted.unshift(...dropped.flatMap(({ ops }) => ops));
    this.#fork++;
    const wasUp = this.isOperatorUp;
    this.isOperatorUp = false;
    while (this.height <= height) this.mine();
    this.isOperatorUp = wasUp;
  }

  /** The fields that a wallet reads are true, and the hashes are zero. */
  header(height: bigint): { encoded: Uint8Array; hash: Hash } {
    const { fork, after } = this.blocks[Number(height)]!;
    const settledHeight = max(0n, height - finalityDepth);
    const settled = this.at(settledHeight);
    const hash = new Uint8Array(32);
    const numbers = (...values: (bigint | number)[]) => concat(...values.map((value) => u64(BigInt(value))));
    const encoded = concat(
      concat(numbers(height), hash, numbers(fork, height * 2000n), hash, numbers(0, 0, after.queue.length), hash),
      concat(numbers(0), hash, numbers(after.batchClock, after.clock, after.processed)),
      concat(
        numbers(settledHeight, 0),
        hash,
        numbers(settled.clock, settled.runs.length, 0),
        hash,
        numbers(0),
        hash,
        numbers(0, 0),
      ),
    );
    return { encoded, hash: toHex(hash) };
  }
}
