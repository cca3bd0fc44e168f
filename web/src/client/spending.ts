// What an account has to spend while the operator is silent: the newest balance whose block is still on the chain, less
// the confirmed payments that this block lacks, run in turn as the operator will run them. Whether a block has a
// payment is asked of the chain, and never read from an amount. journal/decisions/380 has the reasons.

import { type Balances, type ChainBalance, chainBalance } from "./account";
import { type Activity, finalStates, setbacks, type State } from "./activity";
import { type Hash, type Key, max, min } from "./bytes";
import { finalityDepth, type Header } from "./chain";
import { briefly, inCalls, type Network } from "./network";
import { isOpenFor } from "./opening";
import { isClosed, type Order } from "./orders";
import { isProcessed } from "./receipts";
import { everything, lifetime } from "./transactions";
import { type Entry, isCrowded, searchQueue } from "./transit";

const vouched: State[] = ["confirmed", "posted", ...finalStates];
const disowned: State[] = [...setbacks, "repeat", "covered"];

export type Movement = Pick<Activity, "id" | "kind" | "from" | "to" | "amount" | "order">;

/** A payment or a withdrawal of the account's. */
export interface Debit extends Movement {
  /** Whether the operator or a batch has vouched for it, and whether that was taken back. */
  word: "none" | "given" | "withdrawn";
  /** The tip when it was first known. It has expired a lifetime later. */
  knownAt: bigint;
  /** A block that had run it, or closed its order, when the chain was last asked. */
  ranBy?: bigint;
  /** It is in the queue, and its payee cannot be paid. */
  willFail?: boolean;
  /** By this device's clock, if it was signed here. */
  signedMs?: number;
}

/** The operator names no payments. Its balance only shows that some were still to be posted, and their sum. */
export interface Unposted {
  /** The operator's balance, and how far that was below the chain's. */
  confirmed: bigint;
  amount: bigint;
  heardMs: number;
  /** The tip then, and the clock and fork of the chain's balance. */
  height: bigint;
  clock: bigint;
  fork: bigint;
  /** The orders that the operator's balance is known to have paid. */
  counted: Order[];
  /** The account's entries that the queue has run since, up to a clock. */
  queue?: { clock: bigint; entries: Entry[] };
}

/** It can be stored, and given to the next `readSpending`. */
export interface Spending {
  onChain: ChainBalance;
  /** Oldest first. */
  debits: Debit[];
  unposted?: Unposted;
}

interface Seen {
  key: Key;
  tip: Header;
  balances: Pick<Balances, "confirmed" | "onChain">;
  /** When the operator had answered. */
  heardMs: number;
  entries: Entry[];
  /** As it stood after the balances were read. */
  activity: Activity[];
}

export async function readSpending(network: Network, seen: Seen, before?: Spending): Promise<Spending> {
  const { key, tip, balances, entries, activity } = seen;
  const { confirmed } = balances;
  // The operator's own balance takes the place of all that it has said before.
  const kept = confirmed === undefined ? (before?.debits ?? []) : [];
  const queued = entries.map((entry) => ({ ...entry, state: "queued", depth: 0n }) as const);
  let debits = debitsAmong(key, tip, [...activity, ...queued], kept).map((debit): Debit => ({
    ...debit,
    ranBy: before?.debits.find(({ id }) => id === debit.id)?.ranBy ?? debit.ranBy,
  }));

  const located = balances.onChain && (await askFollower(network, debits).catch(() => undefined));
  let onChain = located ? balances.onChain : await unlessUndone(network, tip, before?.onChain);
  debits = located ?? debits;
  const inQueue = debits.filter(({ id }) => entries.some((entry) => entry.id === id));
  if (!onChain || !located || (confirmed === undefined ? debits : inQueue).length > 0) {
    ({ onChain, debits } = await askBaseNode(network, key, debits, onChain));
  }
  const failing = await unpayable(
    network,
    entries.filter(({ id }) => inQueue.some((debit) => debit.id === id)),
  );
  debits = debits.map((debit) => ({ ...debit, willFail: failing.includes(debit.id) }));
  if (confirmed !== undefined) return { onChain, debits, unposted: unpostedOf(seen, confirmed, { onChain, debits }) };
  return {
    onChain,
    debits,
    unposted: before?.unposted?.counted && (await withQueue(network, seen, before.unposted, onChain)),
  };
}

/** Adds a key's debits in some activity to those that are known, and brings each up to date. */
export function debitsAmong(key: Key, tip: Header, activity: Activity[], known: Debit[]): Debit[] {
  const debits = new Map(known.map((debit) => [debit.id, debit]));
  for (const item of activity.toSorted((a, b) => a.timeMs - b.timeMs)) {
    const { id, kind, from, to, amount, order, state, batchHeight, forced, over, timeMs } = item;
    if (from !== key || item.covered || (kind !== "pay" && kind !== "burn")) continue;
    const old = debits.get(id);
    if (!old && (over || (batchHeight ?? tip.height) <= tip.settled.height)) continue;
    // The operator posts again what a reorg has taken from its batches.
    const isVouched = vouched.includes(state) || (state === "reverted" && forced === false);
    let word = isVouched ? "given" : (old?.word ?? "none");
    if (word === "given" && !isVouched && disowned.includes(state)) word = "withdrawn";
    const first = { knownAt: tip.height, ranBy: batchHeight, signedMs: forced === undefined ? undefined : timeMs };
    debits.set(id, { id, kind, from, to, amount, order, ...first, ...old, word });
  }
  return [...debits.values()].filter(({ knownAt }) => tip.settled.clock <= knownAt + lifetime);
}

async function askFollower(network: Network, debits: Debit[]): Promise<Debit[]> {
  if (debits.length === 0) return [];
  const { receipts } = await network.services.follower.getStatus({ ids: debits.map(({ id }) => id) }, briefly);
  return debits.map((debit, i) => ({
    ...debit,
    ranBy: isProcessed(receipts[i]!) ? receipts[i]!.batchHeight : undefined,
  }));
}

async function unpayable(network: Network, entries: Entry[]): Promise<Hash[]> {
  const ids: Hash[] = [];
  for (const some of inCalls(entries.filter(({ from, to }) => from !== to))) {
    const fails = async (entry: Entry) =>
      entry.kind === "pay"
        ? !(await isOpenFor(network, entry))
        : entry.amount !== everything && entry.amount < network.params.fees.opening;
    const failing = await Promise.all(some.map(fails));
    ids.push(...some.filter((_, i) => failing[i]).map(({ id }) => id));
  }
  return ids;
}

async function unlessUndone(network: Network, tip: Header, known?: ChainBalance): Promise<ChainBalance | undefined> {
  if (!known || known.height > tip.height || known.height <= tip.settled.height) return undefined;
  return (await network.header(known.height)).hash === known.hash ? known : undefined;
}

/** Its balance and its orders are of one block. It gives that balance, unless the known one is newer. */
async function askBaseNode(network: Network, key: Key, debits: Debit[], known?: ChainBalance): Promise<Spending> {
  const account = await network.rollupAccount(key, true);
  const isKnownNewer = known !== undefined && known.height >= account.height;
  const ranBy = ({ order, ranBy }: Debit) => {
    if (order === undefined) return ranBy;
    if (isClosed(account, order)) return ranBy !== undefined && ranBy < account.height ? ranBy : account.height;
    return isKnownNewer && ranBy !== undefined && ranBy > account.height ? ranBy : undefined;
  };
  return {
    onChain: isKnownNewer ? known : chainBalance(await network.header(account.height), account),
    debits: debits.map((debit) => ({ ...debit, ranBy: ranBy(debit) })),
  };
}

function unpostedOf(
  { key, tip, entries, heardMs }: Seen,
  confirmed: bigint,
  { onChain, debits }: Spending,
): Unposted | undefined {
  const { balance, clock, batchClock, fork } = onChain;
  // An operator that has yet to follow a fallback speaks of another history.
  if (batchClock < clock) return undefined;
  const eligible = entries.filter(
    (entry) => entry.kind !== "deposit" && clock < entry.height && entry.height + finalityDepth <= tip.height,
  );
  const expected = runInTurn(key, balance, eligible);
  const amount = expected.balance - confirmed;
  const given = debits.filter(({ word, signedMs = 0 }) => word === "given" && signedMs <= heardMs);
  const counted = [...expected.taken, ...given].flatMap(({ order }) => order ?? []);
  const height = max(tip.height, onChain.height);
  return { confirmed, amount, heardMs, height, clock, fork, counted };
}

/** The operator posts in order, so a batch whose clock was not due when it spoke comes after all that it had confirmed. */
function isAllPosted(unposted: Unposted, { batchClock, fork }: ChainBalance): boolean {
  if (unposted.amount === 0n && fork === unposted.fork) return true;
  return batchClock > max(0n, unposted.height - finalityDepth);
}

async function withQueue(
  network: Network,
  { key, tip }: Seen,
  unposted: Unposted,
  onChain: ChainBalance,
): Promise<Unposted> {
  const { clock, entries } = unposted.queue ?? { clock: unposted.clock, entries: [] };
  if (onChain.clock <= clock || isAllPosted(unposted, onChain) || isCrowded(tip)) return unposted;
  const added = await searchQueue(network, key, clock + 1n, onChain.clock).catch(() => undefined);
  return added ? { ...unposted, queue: { clock: onChain.clock, entries: [...entries, ...added] } } : unposted;
}

export function isIn({ height }: Pick<ChainBalance, "height">, { ranBy }: Debit): boolean {
  return ranBy !== undefined && ranBy <= height;
}

/**
 * What is spendable, and those of some waiting entries that can still change it. With no word from the operator it runs
 * what that has confirmed, each payment after the deposits that were eligible by then.
 */
export function settle(key: Key, tip: Header, spending: Spending, waiting: Entry[], confirmed?: bigint) {
  const { onChain, debits } = spending;
  const given = debits.filter(({ word }) => word === "given");
  const hasRun = (entry: Entry) =>
    debits.some((debit) => debit.id === entry.id && (debit.willFail || isIn(onChain, debit))) ||
    given.some((debit) => isSamePurchase(debit, entry) && (confirmed !== undefined || isIn(onChain, debit)));
  const toRun = waiting.filter((entry) => !hasRun(entry)).sort((a, b) => Number(a.height - b.height));
  if (confirmed !== undefined) return { spendable: confirmed, toRun };

  const owed = given.filter((debit) => !isIn(onChain, debit) && !toRun.some((entry) => isSamePurchase(debit, entry)));
  const isSpent = ({ kind, height }: Entry) =>
    kind === "deposit" && owed.some(({ knownAt }) => height + finalityDepth <= knownAt);
  const deposits = toRun.filter(isSpent).map((entry) => ({ ...entry, knownAt: entry.height + finalityDepth }));
  const inOrder = [...deposits, ...owed].sort((a, b) => Number(a.knownAt - b.knownAt));
  const { balance } = runInTurn(key, onChain.balance, inOrder);
  return {
    spendable: min(balance, ceiling(key, tip, spending, deposits) ?? balance),
    toRun: toRun.filter((entry) => !isSpent(entry)),
  };
}

function isSamePurchase(debit: Debit, { id, kind, from, order }: Entry): boolean {
  return id === debit.id || (kind !== "deposit" && from === debit.from && order !== undefined && order === debit.order);
}

/**
 * The most that she can have while some of what the operator had confirmed may be unposted: its last balance, with what
 * the queue has done and she has paid since. It does not matter which of those payments a batch has.
 */
function ceiling(key: Key, tip: Header, { onChain, debits, unposted }: Spending, spent: Entry[]): bigint | undefined {
  if (!unposted || tip.clock > unposted.height + lifetime || isAllPosted(unposted, onChain)) return undefined;
  if ((unposted.queue ?? unposted).clock < onChain.clock) return undefined; // it could hide a top-up
  const later = debits.filter(({ signedMs = 0 }) => signedMs > unposted.heardMs);
  // Whoever holds a confirmed payment forces it when the operator goes.
  const isForcedCopy = ({ id, height, expiry = 0n }: Entry) =>
    height > unposted.height && expiry <= unposted.height + lifetime && !later.some((debit) => debit.id === id);
  const isCounted = (entry: Entry) =>
    entry.from === key && entry.order !== undefined && (unposted.counted.includes(entry.order) || isForcedCopy(entry));
  const run = (unposted.queue?.entries ?? []).filter(({ height }) => height <= onChain.clock);
  const entries = [...run, ...spent.filter(({ height }) => height > unposted.clock)]
    .filter((entry) => entry.kind === "deposit" || !isCounted(entry))
    .map((entry) => ({
      ...entry,
      kind: entry.kind === "pay" && entry.from !== key ? ("deposit" as const) : entry.kind,
      knownAt: entry.height + finalityDepth,
    }));
  const inOrder = [...entries, ...later.filter(({ word }) => word === "given")].sort((a, b) =>
    Number(a.knownAt - b.knownAt),
  );
  return runInTurn(key, unposted.confirmed, inOrder).balance;
}

/** Runs a key's requests, and deposits to it, as the rules do: one that is not covered takes nothing. */
export function runInTurn(key: Key, balance: bigint, requests: Movement[]): { balance: bigint; taken: Movement[] } {
  const taken: Movement[] = [];
  for (const request of requests) {
    const { kind, from, to, order } = request;
    const amount = request.amount === everything ? balance : request.amount;
    if (kind === "deposit" && to === key) balance += amount;
    if (kind === "deposit" || from !== key || (kind === "pay" && to === key) || amount > balance) continue;
    if (order !== undefined && taken.some((earlier) => earlier.order === order)) continue;
    balance -= amount;
    taken.push({ ...request, amount });
  }
  return { balance, taken };
}
