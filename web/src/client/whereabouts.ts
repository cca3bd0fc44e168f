// Where a key's money is. Every screen takes its amounts from `locate`, which is pure, and says "moved", "out" or
// "nothing" only when that does. journal/decisions/356 has the reasons.

import { type Balances, readBalances, readHistory } from "./account";
import { type Activity, depthOf } from "./activity";
import { type Hash, type Key, max, min, sum } from "./bytes";
import { finalityDepth, type Header } from "./chain";
import { keyOf } from "./keys";
import type { Network } from "./network";
import { debitsAmong, readSpending, runInTurn, settle, type Spending } from "./spending";
import { burns } from "./transactions";
import { type Transit, TransitReader } from "./transit";

/** How far back a history is read for withdrawals that are not yet final. */
const recentRows = 50;

export interface Whereabouts {
  /** In its rollup account. */
  spendable: bigint;
  /** The part of that which its requests in the queue will take. */
  leaving: bigint;
  /** The part of that, and of `arriving`, which they will pay to other keys. */
  promised: bigint;
  /** In fares that gates have let her ride on, and have yet to charge. */
  owed: bigint;
  /** In top-ups that cannot be spent yet. */
  arriving: bigint;
  /** In burns to it that are not yet final. */
  withdrawn: bigint;
  /** In final burns to it that have not been paid. */
  unclaimed: bigint;
  /** In its base account. */
  base: bigint;
  /** If not, there may be more under way than this shows. */
  isWhole: boolean;
}

export interface MoneyFacts {
  key: Key;
  tip: Header;
  balances: Pick<Balances, "confirmed" | "posted" | "arriving" | "base">;
  transit: Transit;
  /** Whatever else is known of requests, from an outbox or from any key's history. */
  activity: Activity[];
  spending: Spending;
}

export function locate(facts: MoneyFacts): Whereabouts {
  const { key, tip, balances, transit, activity } = facts;
  const spending = { ...facts.spending, debits: debitsAmong(key, tip, activity, facts.spending.debits) };
  const clock = clockOf(facts);
  const sentHere = activity
    .filter(({ state }) => state === "queued")
    .map((item) => ({ ...item, height: tip.height - item.depth }));
  const waiting = distinct([...sentHere, ...transit.entries]).filter(({ height }) => height > clock);
  const { spendable, toRun } = settle(key, tip, spending, waiting, balances.confirmed);
  const deposits = total(toRun.filter(({ kind, to }) => kind === "deposit" && to === key));
  const { taken } = runInTurn(key, spendable, toRun);
  const isRecent = ({ state, batchHeight = tip.height }: Activity) =>
    state === "confirmed" || (state === "posted" && batchHeight > transit.finalHeight);
  const reported = activity.filter((item) => burns(item.kind) && item.to === key && isRecent(item));
  const executed = transit.burns.map(({ burn, amount }) => ({ id: burn, amount }));
  return {
    spendable,
    leaving: min(spendable, total(taken)),
    promised: total(taken.filter(({ to }) => to !== key)),
    owed: total(activity.filter(({ from, state }) => from === key && state === "held")),
    arriving: transit.isWhole ? deposits : max(deposits, balances.arriving),
    withdrawn: total(distinct([...reported, ...executed])),
    unclaimed: transit.unclaimed,
    base: balances.base,
    isWhole: transit.isWhole,
  };
}

/** All that has yet to reach the base account. */
export function notYetOut({ spendable, promised, arriving, withdrawn, unclaimed }: Whereabouts): bigint {
  return spendable + arriving - promised + withdrawn + unclaimed;
}

/** The key's top-ups and its own requests in the queue, as rows. Anyone can queue it a payment that will fail. */
export function queuedActivity({ key, tip, spending, transit }: Omit<MoneyFacts, "activity">): Activity[] {
  return transit.entries
    .filter(({ kind, from, to }) => (kind === "deposit" ? to === key : kind !== "exit" && from === key))
    .filter(({ height }) => height > spending.onChain.clock)
    .map(({ height, ...request }) => ({
      ...request,
      state: height > tip.clock ? "queued" : "processed",
      depth: depthOf(height, tip),
    }));
}

/** Asks everyone, once. It needs an answer only from the base chain. */
export async function readMoneyFacts(network: Network, key: Key, tip: Header): Promise<MoneyFacts> {
  key = keyOf(key);
  const balances = await readBalances(network, key, tip);
  const heardMs = Date.now();
  // These are read second, so that they have whatever has just left the balance.
  const [transit, history] = await Promise.all([
    new TransitReader(network, key).read(tip),
    readHistory(network, key, recentRows, tip).catch(() => undefined),
  ]);
  const seen = { key, tip, balances, activity: history?.activity ?? [] };
  return { ...seen, transit, spending: await readSpending(network, { ...seen, heardMs, entries: transit.entries }) };
}

/** The clock up to which what is spendable has the queue's entries. */
function clockOf({ tip, balances: { confirmed }, spending: { onChain } }: MoneyFacts): bigint {
  if (confirmed === undefined || confirmed === onChain.balance) return onChain.clock;
  // The operator runs an entry as soon as it is eligible, and posts that a little later.
  return max(onChain.clock, tip.height - finalityDepth);
}

/** Of several with one ID, the last. */
function distinct<Item extends { id: Hash }>(items: Item[]): Item[] {
  return [...new Map(items.map((item) => [item.id, item])).values()];
}

function total(items: { amount: bigint }[]): bigint {
  return sum(items.map(({ amount }) => amount));
}
