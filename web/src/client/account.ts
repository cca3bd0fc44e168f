// What anyone may read about an account: its money at each tier, and what it has sent and received.

import type { Hash, Key } from "./bytes";
import type { Header } from "./chain";
import { codeOf, unless } from "./errors";
import { type Receipt, Stage } from "./gen/kestrel/v1/follower_pb";
import { briefly, type Network } from "./network";
import { burns, type Request } from "./transactions";

export interface Balances {
  /** The operator's word, and what a gate lets you spend. Absent while the operator does not answer. */
  confirmed?: bigint;
  /** The follower's word, from the batches on the base chain. */
  posted: bigint;
  /** Proved against a header. */
  final: bigint;
  /** On the base chain, outside the rollup. */
  base: bigint;
  /** Whether the account can be paid yet. */
  open: boolean;
  /** What a top-up costs now, on top of its amount. */
  topUpFee: bigint;
}

/** Where a request stands. */
export type State =
  | "sending" // it may or may not have arrived, and the same bytes are being sent again
  | "unsent" // nobody could take it
  | "declined"
  | "confirmed"
  | "dropped" // confirmed, but then run again after an outage, and failed
  | "queued" // in the base chain's queue
  | "reverted" // a reorg took it out of the queue
  | "posted"
  | "final"
  | "claimed";

export interface Activity extends Pick<Request, "kind" | "from" | "to" | "amount"> {
  id: Hash;
  state: State;
  /** Blocks on top of its queue entry while queued, of its batch while posted, and of its claim once claimed. */
  depth: bigint;
  /** The code, if it was declined or dropped. */
  failure?: string;
  timeMs: number;
}

export async function readBalances(network: Network, key: Key, tip: Header): Promise<Balances> {
  const [confirmed, { posted, final }, base] = await Promise.all([
    network.services.gateway.getConfirmedAccount({ key }, briefly).then(
      (account) => ({ balance: account.balance, open: true }),
      (error) => (codeOf(error) === "unknown_account" ? { balance: 0n, open: false } : undefined),
    ),
    network.account(key, tip),
    network.baseAccount(key),
  ]);
  return {
    confirmed: confirmed?.balance,
    posted: posted?.balance ?? 0n,
    final: final?.balance ?? 0n,
    base: base.balance,
    open: confirmed?.open ?? posted !== undefined,
    topUpFee: network.params.fees.flat + (base.opened ? 0n : network.params.fees.opening),
  };
}

/** The newest of an account's posted requests that moved money, and whether there are older ones. */
export async function readHistory(network: Network, key: Key, limit: number, tip: Header) {
  const { follower } = network.services;
  const page = await unless("unknown_account", follower.getHistory({ key, limit }));
  const receipts = page?.receipts.filter((receipt) => !receipt.failure) ?? [];
  // A history does not say which burns have been claimed.
  const ids = receipts.filter((receipt) => burns(receipt.kind)).map((receipt) => receipt.id);
  const burned = ids.length > 0 ? (await follower.getStatus({ ids })).receipts.filter(isProcessed) : [];
  const latest = receipts.map((receipt) => burned.find((burn) => burn.id === receipt.id) ?? receipt);
  const times = await network.timesOf(latest.map((receipt) => receipt.batchHeight!));
  const activity = latest.map((receipt) => describe(receipt, tip, times.get(receipt.batchHeight!)!));
  return { activity, more: Boolean(page?.cursor) };
}

const processedStates = new Map<Stage, State>([
  [Stage.POSTED, "posted"],
  [Stage.FINAL, "final"],
  [Stage.CLAIMED, "claimed"],
]);

export function isProcessed(receipt: Receipt): boolean {
  return processedStates.has(receipt.stage);
}

/** Restates the receipt of a request that a batch has processed. */
export function describe(receipt: Receipt, tip: Header, timeMs: number): Activity {
  const { id, from, to, amount, failure, claimHeight } = receipt;
  const state = failure ? "declined" : processedStates.get(receipt.stage)!;
  const depth = claimHeight === undefined ? receipt.depth : depthOf(claimHeight, tip);
  return { id, kind: receipt.kind as Request["kind"], from, to, amount, state, depth, failure, timeMs };
}

/** Two answers may be a block apart, so a height can lie above the tip. */
export function depthOf(height: bigint, tip: Header): bigint {
  return height < tip.height ? tip.height - height : 0n;
}

/** What a request that took effect did to a key's balance on the rollup. */
export function change(key: Key, { kind, from, to, amount }: Pick<Receipt, "kind" | "from" | "to" | "amount">): bigint {
  return (to === key && !burns(kind) ? amount : 0n) - (from === key && kind !== "deposit" ? amount : 0n);
}
