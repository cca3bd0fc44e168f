// What anyone may read about an account: its money at each tier, and what it has sent and received.

import { type Key, min } from "./bytes";
import type { Header } from "./chain";
import { codeOf, unless } from "./errors";
import type { Receipt } from "./gen/kestrel/v1/follower_pb";
import { keyOf } from "./keys";
import { type AccountState, briefly, type Network } from "./network";
import { checkReceipts, isWellFormed } from "./receipts";
import { withRetries } from "./rpc";
import { burns } from "./transactions";

const maxHistoryPages = 5;
const largestPage = 1000;

/** An account after one block. */
export interface ChainBalance extends Pick<Header, "height" | "hash" | "fork" | "clock" | "batchClock"> {
  balance: bigint;
}

export function chainBalance(header: Header, account?: AccountState): ChainBalance {
  const { height, hash, fork, clock, batchClock } = header;
  return { height, hash, fork, clock, batchClock, balance: account?.balance ?? 0n };
}

export interface Balances {
  /** The operator's word, and what a gate lets you spend. Absent while the operator does not answer. */
  confirmed?: bigint;
  /** The follower's word, from the batches on the base chain. Absent if the follower failed. */
  posted?: bigint;
  /**
   * Proved against a recent header. If the follower failed, it is what a base node has executed instead:
   * that is some 24 blocks newer, but also out of any reorg's reach.
   */
  final: bigint;
  /** `posted`, with the block that it is of. */
  onChain?: ChainBalance;
  /** The code, if the follower gave no answer that the base chain backs up. */
  followerFailure?: string;
  /** Deposits that are not yet spendable, by the follower's word. */
  arriving: bigint;
  /** On the base chain, outside the rollup. */
  base: bigint;
  /** Whether the account can be paid yet. */
  open: boolean;
  /** What a top-up costs now, on top of its amount. */
  topUpFee: bigint;
}

export async function readBalances(network: Network, key: Key, tip: Header): Promise<Balances> {
  key = keyOf(key);
  const [confirmed, { opened, ...tiers }, base] = await Promise.all([
    network.services.gateway.getConfirmedAccount({ key }, briefly).then(
      (account) => ({ balance: account.balance, open: true }),
      (error) => (codeOf(error) === "unknown_account" ? { balance: 0n, open: false } : undefined),
    ),
    readPostedAndFinal(network, key, tip),
    network.baseAccount(key),
  ]);
  return {
    confirmed: confirmed?.balance,
    ...tiers,
    base: base.balance,
    open: confirmed?.open ?? opened ?? base.opened,
    topUpFee: network.params.fees.flat + (base.opened ? 0n : network.params.fees.opening),
  };
}

/** Asks the follower, and goes to a base node if that is silent, refuses, is behind or lies. */
async function readPostedAndFinal(network: Network, key: Key, tip: Header) {
  try {
    const { header, posted, final, observedDeposits } = await withRetries(() => network.account(key, tip));
    const opened = posted !== undefined;
    const tiers = { posted: posted?.balance ?? 0n, final: final?.balance ?? 0n };
    return { ...tiers, onChain: chainBalance(header, posted), arriving: observedDeposits, opened };
  } catch (error) {
    const { balance } = await network.rollupAccount(key);
    return { final: balance, arriving: 0n, followerFailure: codeOf(error), opened: undefined };
  }
}

/**
 * The newest of an account's posted requests that moved money, and whether there are older ones.
 * Each one that is final has been checked, but only a statement can show that the follower left none out.
 */
export async function readHistory(network: Network, key: Key, limit: number, tip: Header) {
  key = keyOf(key);
  const { listed, more } = await readReceipts(network, key, limit);
  const distinct = [...new Map(listed.map((receipt) => [receipt.id, receipt])).values()];
  const checked = await checkReceipts(network, distinct, tip);
  const outcomes = checked.filter(({ from, to, failure }) => !failure && (from === key || to === key));
  // What came through the queue keeps the time at which she sent it.
  const sentAt = outcomes.map(({ id, batchHeight }) =>
    min(distinct.find((one) => one.id === id)?.queueHeight ?? batchHeight, batchHeight),
  );
  const times = await network.timesOf(sentAt);
  const activity = outcomes.map((outcome, i) => ({ ...outcome, timeMs: times.get(sentAt[i]!)! }));
  return { activity, more };
}

/** Tries that were declined are posted too, and take up no row. */
async function readReceipts(network: Network, key: Key, wanted: number) {
  const listed: Receipt[] = [];
  let cursor = "";
  for (let pages = 0; pages < maxHistoryPages; pages++) {
    const limit = Math.min(largestPage, wanted * 4 ** pages);
    const asked = network.services.follower.getHistory({ key, limit, cursor, withRefunds: true });
    // A follower may keep nothing older.
    const page = await (cursor ? asked.catch(() => undefined) : unless("unknown_account", asked));
    if (!page) break;
    const receipts = page.receipts.slice(0, limit);
    listed.push(...receipts.filter((receipt) => isWellFormed(receipt) && !receipt.failure));
    cursor = page.cursor;
    if (!cursor || listed.length >= wanted || !receipts.some(({ failure }) => failure)) break;
  }
  return { listed: listed.slice(0, wanted), more: cursor !== "" || listed.length > wanted };
}

/** What a request that took effect did to a key's balance on the rollup. */
export function change(
  key: Key,
  { kind, from, to, amount, covered }: Pick<Receipt, "kind" | "from" | "to" | "amount"> & { covered?: boolean },
): bigint {
  return (to === key && !burns(kind) ? amount : 0n) - (from === key && kind !== "deposit" && !covered ? amount : 0n);
}
