// One chain, as a wallet sees it. The base chain is believed. What a follower says of final balances
// and burns is checked here against a header, so that no caller can forget to.

import { type Hash, type Key, max, randomU64, Reader } from "./bytes";
import { decodeHeader, decodeParams, finalityDepth, type Header, type Params } from "./chain";
import { draw } from "./draw";
import { codeOf, KestrelError, unless } from "./errors";
import type { FinalBurn as ListedBurn, GetBurnsResponse } from "./gen/kestrel/v1/base_pb";
import { formatOrder, type NonceWindow, type Order } from "./orders";
import { accountLeaf, checkProof } from "./proofs";
import { withRetries, type Services } from "./rpc";
import {
  type Burn,
  checkClaim,
  type Claim,
  decodeClaim,
  decodeRequest,
  encodeClaim,
  encodeFallback,
  idOf,
  readBurn,
  type Request,
} from "./transactions";

/** For calls to the operator, which a wallet can do without. */
export const briefly = { timeoutMs: 3000 };
/** An operator that is no more than this behind takes whatever is signed at the tip. */
const harmlessLag = 16n;
/** The most transactions, or burns to ask about, that a follower relays in one call. */
const itemsPerCall = 64;
/** The most block times, executions or burns that are kept, of each. */
const maxRemembered = 4096;
/** How far below the tip a follower's proof may be. A true proof of an old balance is a lie too. */
const stalestProof = 8n;
/** What a block may say of a sound claim, to be proved and sent again. Whoever claims a burn, its recipient is paid. */
export const claimSetbacks = ["busy", "quota_exceeded", "already_claimed", "stale_proof", "unknown_burn_root"];

export interface AccountState {
  balance: bigint;
  nextNonce: bigint;
  gapsHash: Hash;
}

export interface ProvedAccount {
  /** The header that the proof was checked against. */
  header: Header;
  /** Absent if the account was not yet open, which a base node has confirmed. */
  final?: { index: bigint; balance: bigint; nextNonce: bigint };
  /** These two are the follower's word alone. */
  posted?: AccountState;
  observedDeposits: bigint;
}

/** What a base node found when it executed a request, in a block that no reorg can reach. */
export interface Execution {
  id: Hash;
  request: Request;
  encoded: Uint8Array;
  /** The code, if its payee was not paid. */
  failure?: string;
  /** The operator's float paid its payee, and its payer was not charged. */
  covered?: boolean;
  batchHeight: bigint;
}

/** Executions by their places. A place is absent if nothing has run there, and "missing" if the node has no record. */
export type Executions = Map<bigint, Execution | "missing">;

export interface QueueEntry {
  height: bigint;
  index: bigint;
}

/** A burn that is unpaid, or whose payout a reorg could still undo. Check its claim against the tip that it came with. */
export interface FinalBurn {
  claim: Claim;
  /** The block that paid it, or 0. */
  paidHeight: bigint;
}

/** All that an exit needs to know, at one tip. */
export interface ExitStatus {
  tip: Header;
  /** Whether the key has a rollup account, or a queued deposit that opens one. */
  opened: boolean;
  /** An exit must sign this height or a later one. */
  turn: bigint;
  /** The blocks that queued the account's latest exit and the latest deposit to it, or 0. */
  exitHeight: bigint;
  depositHeight: bigint;
  /** Those of its exits only. */
  burns: FinalBurn[];
}

export class Network {
  /** Whether the queue takes the forced kinds, and no longer a tap's own, at the last tip. */
  takesForcedKinds = false;
  /** Whether batches take a refund that names its sale, for good. */
  takesRefundKinds = false;
  /** The chain's first height of protocol 5, if it had one at the last tip. */
  version5From?: bigint;
  /** Of the last tip. */
  height = 0n;
  /** How far below the tip `tapHeight` last was. */
  operatorLag = 0n;
  readonly #times = new Map<bigint, number>();
  readonly #executions = { positions: new Map<bigint, Execution>(), queueIndexes: new Map<bigint, Execution>() };
  readonly #burns = new Map<bigint, Burn>();

  constructor(
    readonly services: Services,
    readonly params: Params,
  ) {}

  static async open(services: Services): Promise<Network> {
    return new Network(services, decodeParams((await services.base.getChain({})).params));
  }

  async tip(): Promise<Header> {
    const { chain, tip, mandate, finalMandate } = await this.services.base.getChain({});
    if (chain !== this.params.chain) throw new KestrelError("wrong_chain", "another chain now answers at this address");
    const header = decodeHeader(tip?.encoded ?? new Uint8Array());
    this.height = header.height;
    this.version5From = mandate?.version5From;
    this.takesForcedKinds = mandate?.version5From !== undefined;
    this.takesRefundKinds ||= header.settled.clock >= (finalMandate?.version5From ?? 1n << 64n);
    return header;
  }

  /**
   * The height to draw orders and sign taps at. An operator that is cut off from the base chain goes on confirming what it
   * guarantees, but nothing that is much newer than what it knows. It is asked only while its batches lag. This never throws.
   */
  async tapHeight({ height, batchClock }: Header): Promise<bigint> {
    const isPosting = height <= batchClock + finalityDepth + harmlessLag;
    const terms = isPosting ? undefined : await this.services.gateway.getTerms({}, { timeoutMs: 1000 }).catch(() => {});
    const lag = height - max(terms?.height ?? height, batchClock); // it has seen the blocks that its own batches name
    this.operatorLag = lag > harmlessLag ? lag : 0n;
    return height - this.operatorLag;
  }

  /** A random order of a tip's height, such as a bill has. */
  drawOrder({ height }: Pick<Header, "height">): Order {
    return draw({ height, random: randomU64() });
  }

  async header(height: bigint): Promise<Header> {
    const { header } = await this.services.base.getBlock({ height, headerOnly: true });
    return decodeHeader(header?.encoded ?? new Uint8Array());
  }

  /**
   * When blocks were made, in Unix milliseconds and to within a block or so. Where the chain kept its pace
   * between two blocks, the times of those between are reckoned, which spares a statement a call for each.
   */
  async timesOf(heights: bigint[]): Promise<Map<bigint, number>> {
    const times = new Map<bigint, number>();
    const fill = async (run: bigint[]): Promise<void> => {
      const [first, last] = [run[0]!, run.at(-1)!];
      const start = await this.#timeOf(first);
      const reckoned = (height: bigint) => start + Number(height - first) * this.params.blockMs;
      if (Math.abs((await this.#timeOf(last)) - reckoned(last)) <= this.params.blockMs) {
        return run.forEach((height) => times.set(height, reckoned(height)));
      }
      await fill(run.slice(0, run.length >> 1));
      await fill(run.slice(run.length >> 1));
    };
    if (heights.length > 0) await fill([...new Set(heights)].sort((a, b) => Number(a - b)));
    return times;
  }

  async #timeOf(height: bigint): Promise<number> {
    const time = this.#times.get(height) ?? (await withRetries(() => this.header(height))).timeMs;
    remember(this.#times, height, time);
    return time;
  }

  /** `fixedBalance` is that after the newest block that no reorg can reach. */
  async baseAccount(key: Key): Promise<{ balance: bigint; fixedBalance: bigint; opened: boolean; exists: boolean }> {
    return (await this.services.base.getBaseAccounts({ keys: [key] })).accounts[0]!;
  }

  /**
   * Whether a key's base account can still be charged for an order, at the tip. A node that has yet to be upgraded
   * tells only its next plain nonce, and so may give no answer.
   */
  async isOpenOnBase(key: Key, order: Order): Promise<boolean | undefined> {
    const { accounts } = await this.services.base.getBaseAccounts({ keys: [key], order: formatOrder(order) });
    const { orderClosed, nextNonce } = accounts[0]!;
    if (orderClosed !== undefined) return !orderClosed;
    return order >= nextNonce || undefined;
  }

  /** Its claims are not checked here, so that a bad one cannot keep an exit from being sent. */
  async exitStatus(key: Key): Promise<ExitStatus> {
    const { tip, opened, turn, exitHeight, depositHeight, burns } = await this.services.base.getExit({ key });
    const header = decodeHeader(tip?.encoded ?? new Uint8Array());
    return { tip: header, opened, turn, exitHeight, depositHeight, burns: this.#decodeBurns(burns) };
  }

  /** A page of the final burns that pay a key and are not yet paid for good, and where the next page starts. */
  async burnsFor(
    recipient: Key,
    fromIndex: bigint,
    limit?: number,
  ): Promise<{ tip: Header; burns: FinalBurn[]; next?: bigint }> {
    const { tip, burns, nextIndex } = await this.services.base.getBurns({ recipient, fromIndex, limit });
    return { tip: decodeHeader(tip?.encoded ?? new Uint8Array()), burns: this.#decodeBurns(burns), next: nextIndex };
  }

  /** Every page of a key's withdrawals to itself, to which nobody else can add. */
  async *ownBurns(key: Key): AsyncGenerator<{ tip: Header; burns: FinalBurn[] }> {
    const { proof } = await this.services.base.getRollupAccount({ key });
    if (!proof) return;
    for (let fromIndex: bigint | undefined = 0n; fromIndex !== undefined;) {
      const page: GetBurnsResponse = await this.services.base.getBurns({
        recipient: key,
        sender: Number(proof.index),
        fromIndex,
      });
      yield { tip: decodeHeader(page.tip?.encoded ?? new Uint8Array()), burns: this.#decodeBurns(page.burns) };
      fromIndex = page.nextIndex;
    }
  }

  #decodeBurns(listed: ListedBurn[]): FinalBurn[] {
    return listed.map(({ claim, paidHeight }) => ({ claim: decodeClaim(this.params.chain, claim), paidHeight }));
  }

  /** A rollup account as a base node has executed it, some 40 blocks below the tip, and that block and its clock. */
  async rollupAccount(
    key: Key,
    withGaps = false,
  ): Promise<AccountState & NonceWindow & { height: bigint; open: boolean }> {
    const account = await this.services.base.getRollupAccount({ key, withGaps });
    const { height, clock, proof, stateRoot, balance, nextNonce, gapsHash, gaps } = account;
    if (!proof) return { height, clock, open: false, balance: 0n, nextNonce: 0n, gapsHash: "", gaps: [] };
    checkProof(accountLeaf(key, account), proof, proof.size, stateRoot);
    return { height, clock, open: true, balance, nextNonce, gapsHash, gaps };
  }

  async nonceWindow(key: Key): Promise<NonceWindow & { height: bigint; position?: bigint }> {
    return this.services.base.getRollupAccount({ key, withGaps: true });
  }

  /** What a base node executed at some positions of the rollup. */
  executedAt(positions: bigint[]): Promise<Executions> {
    return this.#executed("positions", positions);
  }

  /** What a base node made of some entries of the queue. */
  executedFromQueue(indexes: bigint[]): Promise<Executions> {
    return this.#executed("queueIndexes", indexes);
  }

  async #executed(by: "positions" | "queueIndexes", places: bigint[]): Promise<Executions> {
    const known = this.#executions[by];
    const found: Executions = new Map();
    const unknown: bigint[] = [];
    for (const place of new Set(places)) {
      const execution = known.get(place);
      if (execution) found.set(place, execution);
      else unknown.push(place);
    }
    const calls = [...inCalls(unknown.sort((a, b) => Number(a - b)))];
    for (const some of calls) {
      const answer = await unless("pruned", this.services.base.getReceipts({ [by]: some }));
      if (!answer) {
        // A node refuses a whole call for one place that it has pruned, which need not be the lowest.
        if (some.length === 1) found.set(some[0]!, "missing");
        else calls.push(some.slice(0, some.length >> 1), some.slice(some.length >> 1));
        continue;
      }
      for (const [i, { request, failure, covered, batchHeight, missing }] of answer.receipts.entries()) {
        if (missing) found.set(some[i]!, "missing");
        if (request.length === 0) continue;
        const decoded = decodeRequest(this.params.chain, request);
        const execution = {
          id: idOf(request),
          request: decoded,
          encoded: request,
          failure: covered ? undefined : failure || undefined,
          covered,
          batchHeight,
        };
        found.set(some[i]!, execution);
        remember(known, some[i]!, execution);
      }
    }
    return found;
  }

  /** An entry of the burn log, if a base node has got that far. */
  async burnAt(index: bigint): Promise<Burn | undefined> {
    const known = this.#burns.get(index);
    if (known) return known;
    const { burns } = await this.services.base.getBurnLog({ fromIndex: index, limit: 1 });
    if (burns.length === 0) return undefined;
    const burn = readBurn(new Reader(burns));
    remember(this.#burns, index, burn);
    return burn;
  }

  /** The height of the block that paid each burn, or 0. */
  async payouts(indexes: bigint[]): Promise<bigint[]> {
    const heights: bigint[] = [];
    for (const burnIndexes of inCalls(indexes)) {
      const page = await this.services.base.getPayouts({ burnIndexes });
      heights.push(...page.heights);
    }
    return heights;
  }

  /** The height of the block that holds a deposit or a forced request, if one on this fork does. */
  async find(id: Hash): Promise<bigint | undefined> {
    return (await this.queueEntry(id))?.height;
  }

  async queueEntry(id: Hash): Promise<QueueEntry | undefined> {
    const found = await unless("not_found", this.services.base.findRequest({ id }));
    return found && { height: found.height, index: found.queueIndex };
  }

  /** Gives the operator a payment or a burn. */
  pay(request: Uint8Array, attempt?: bigint) {
    return this.services.gateway.pay({ request, attempt, protocol: 5 }, briefly);
  }

  /** Returns the height of the block that took a transaction. Sending the same bytes again is always safe. */
  async submit(transaction: Uint8Array, retry?: { series: bigint; try: bigint }): Promise<bigint> {
    const [result] = (await this.services.base.submit({ transactions: [transaction], ...retry })).results;
    if (result?.failure) throw new KestrelError(result.failure.code, result.failure.detail);
    if (!result?.height) throw new KestrelError("outcome_unknown", "no block has taken it yet");
    return result.height;
  }

  /** Offers transactions to the pool, and waits for no block. It throws any failure but the expected ones. */
  async post(transactions: Uint8Array[], expected: string[]): Promise<void> {
    for (const some of inCalls(transactions)) {
      const { results } = await this.services.base.submit({ transactions: some, noWait: true });
      const failure = results.find(({ failure }) => failure && !expected.includes(failure.code))?.failure;
      if (failure) throw new KestrelError(failure.code, failure.detail);
    }
  }

  /** Processes the queue up to an entry's height, if the operator has left that overdue. Says whether it did. */
  async fallBack(entry: bigint, tip: Header): Promise<boolean> {
    if (tip.clock >= entry || tip.height + 1n < entry + this.params.overdueAfter) return false;
    try {
      await this.submit(encodeFallback(this.params.chain, entry));
      return true;
    } catch (error) {
      // Somebody was quicker, or a reorg has moved the entry.
      if (["nothing_to_process", "not_overdue"].includes(codeOf(error))) return false;
      throw error;
    }
  }

  /** The block whose batch processed the entries of a height, which the tip's clock must have reached. */
  async processedAt(entry: bigint, tip: Header): Promise<bigint> {
    let [low, high] = [entry, tip.height];
    while (low < high) {
      const middle = (low + high) / 2n;
      if ((await this.header(middle)).clock >= entry) high = middle;
      else low = middle + 1n;
    }
    return low;
  }

  /** An account, with its final state proved against a header that is not much older than the tip. */
  async account(key: Key, tip: Header): Promise<ProvedAccount> {
    const { height, posted, final, proof, observedDeposits } = await this.services.follower.getAccount({ key });
    if (height + stalestProof < tip.height) throw new KestrelError("unavailable", "the follower is behind");
    const header = await this.header(height);
    if (!final) {
      // No proof shows that an account is absent. But accounts are numbered as they open, and a base node is further on.
      const { proof } = await this.services.base.getRollupAccount({ key });
      if (proof && proof.index < header.settled.accounts) {
        throw new KestrelError("bad_proof", "the follower denies an account that is open");
      }
      return { header, posted, observedDeposits };
    }
    if (!proof) throw new KestrelError("bad_proof", "the follower sent no proof");
    checkProof(accountLeaf(key, final), proof, header.settled.accounts, header.settled.stateRoot);
    const { balance, nextNonce } = final;
    return { header, posted, observedDeposits, final: { index: proof.index, balance, nextNonce } };
  }

  /** Claims one final burn with a base node's proof, unless it is paid. Call it until it is. */
  async claim(recipient: Key, index: bigint): Promise<void> {
    const { tip, burns } = await this.burnsFor(recipient, index);
    const unpaid = burns.find(({ claim, paidHeight }) => claim.proof.index === index && paidHeight === 0n);
    if (!unpaid) return;
    checkClaim(unpaid.claim, tip);
    await this.post([encodeClaim(this.params.chain, unpaid.claim)], claimSetbacks);
  }

  /**
   * Claims a page of the final burns that pay a key. Says whether any was unpaid, which is the oldest that is not paid
   * for good, the soonest block by which all are paid, and where the next page starts.
   */
  async claimPage(
    recipient: Key,
    fromIndex: bigint,
    limit?: number,
  ): Promise<{ unpaid: boolean; oldest?: bigint; paidAt: bigint; next?: bigint }> {
    const { tip, burns, next } = await this.burnsFor(recipient, fromIndex, limit);
    const unpaid = burns.filter(({ paidHeight }) => paidHeight === 0n).map(({ claim }) => claim);
    unpaid.forEach((claim) => checkClaim(claim, tip));
    await this.collect(unpaid);
    const paidAt = max(0n, ...burns.map(({ paidHeight }) => paidHeight || tip.height + 1n));
    return { unpaid: unpaid.length > 0, oldest: burns[0]?.claim.proof.index, paidAt, next };
  }

  /** Offers the claims of those burns that the base chain has not paid. Call it, with new proofs, until it has. */
  async collect(claims: Claim[]): Promise<void> {
    const paid = await this.payouts(claims.map((claim) => claim.proof.index));
    const unpaid = claims.filter((_, i) => !paid[i]).map((claim) => encodeClaim(this.params.chain, claim));
    await this.post(unpaid, claimSetbacks);
  }
}

function remember<Value>(known: Map<bigint, Value>, key: bigint, value: Value): void {
  if (known.size >= maxRemembered) known.clear();
  known.set(key, value);
}

export function inCalls<Item>(items: Item[]): Item[][] {
  const calls = Math.ceil(items.length / itemsPerCall);
  return Array.from({ length: calls }, (_, i) => items.slice(i * itemsPerCall, (i + 1) * itemsPerCall));
}
