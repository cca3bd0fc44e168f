// Where a key's money is. Every screen takes its amounts from `locate`, which is pure, and says "moved", "out" or
// "nothing" only when that does. journal/decisions/356 has the reasons.

import { type Balances, readBalances, readHistory } from "./account";
import { type Activity, depthOf } from "./activity";
import { type Hash, type Key, max, min, sum } from "./bytes";
import { finalityDepth, type Header } from "./chain";
import type { Network } from "./network";
import { burns, everything } from "./transactions";
import { type Transit, TransitReader } from "./transit";

/** How far back a history is read for withdrawals that are not yet final. */
const recentRows = 50;

export interface Whereabouts {
  /** In its rollup account. */
  spendable: bigint;
  /** The part of that which its requests in the queue will take. */
  leaving: bigint;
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

/** What the operator and a follower last said together of a balance. */
export interface LastWord {
  confirmed: bigint;
  posted: bigint;
  /** The tip then, and its clock. */
  height: bigint;
  clock: bigint;
  /** When they were asked, by this device's clock. */
  atMs: number;
}

export interface MoneyFacts {
  key: Key;
  tip: Header;
  balances: Pick<Balances, "confirmed" | "posted" | "final" | "arriving" | "base" | "height" | "clock">;
  transit: Transit;
  /** Whatever else is known of requests, from an outbox or from any key's history. */
  activity: Activity[];
  lastWord?: LastWord;
}

export function locate(facts: MoneyFacts): Whereabouts {
  const { key, tip, balances, transit, activity } = facts;
  const { spendable, clock } = newestBalance(facts);
  const sentHere = activity
    .filter(({ state }) => state === "queued")
    .map((item) => ({ ...item, height: tip.height - item.depth }));
  const waiting = distinct([...sentHere, ...transit.entries]).filter(({ height }) => height > clock);
  const deposits = total(waiting.filter(({ kind, to }) => kind === "deposit" && to === key));
  const debits = waiting.filter(({ kind, from }) => kind !== "deposit" && from === key);
  const isRecent = ({ state, batchHeight = tip.height }: Activity) =>
    state === "confirmed" || (state === "posted" && batchHeight > transit.finalHeight);
  const reported = activity.filter((item) => burns(item.kind) && item.to === key && isRecent(item));
  const executed = transit.burns.map(({ burn, amount }) => ({ id: burn, amount }));
  return {
    spendable,
    leaving: debits.some(({ amount }) => amount === everything) ? spendable : min(spendable, total(debits)),
    owed: total(activity.filter(({ from, state }) => from === key && state === "held")),
    arriving: transit.isWhole ? deposits : max(deposits, balances.arriving),
    withdrawn: total(distinct([...reported, ...executed])),
    unclaimed: transit.unclaimed,
    base: balances.base,
    isWhole: transit.isWhole,
  };
}

/** All that has yet to reach the base account. */
export function notYetOut({ spendable, arriving, withdrawn, unclaimed }: Whereabouts): bigint {
  return spendable + arriving + withdrawn + unclaimed;
}

/** The key's top-ups and its own requests in the queue, as rows. Anyone can queue it a payment that will fail. */
export function queuedActivity({ key, tip, balances, transit }: Omit<MoneyFacts, "activity">): Activity[] {
  return transit.entries
    .filter(({ kind, from, to }) => (kind === "deposit" ? to === key : kind !== "exit" && from === key))
    .filter(({ height }) => height > balances.clock)
    .map(({ height, ...request }) => ({
      ...request,
      state: height > tip.clock ? "queued" : "processed",
      depth: depthOf(height, tip),
    }));
}

/** Asks everyone, once. It needs an answer only from the base chain. */
export async function readMoneyFacts(network: Network, key: Key, tip: Header): Promise<MoneyFacts> {
  const balances = await readBalances(network, key, tip);
  // These are read second, so that they have whatever has just left the balance.
  const [transit, history] = await Promise.all([
    new TransitReader(network, key).read(tip),
    readHistory(network, key, recentRows, tip).catch(() => undefined),
  ]);
  return { key, tip, balances, transit, activity: history?.activity ?? [] };
}

/**
 * The balance, and the clock up to which it has the queue's entries. When the operator falls silent the chain's word is
 * older than its last one, and must not give back what she has spent.
 */
function newestBalance({ key, tip, balances, activity, lastWord }: MoneyFacts): { spendable: bigint; clock: bigint } {
  const { confirmed, posted, final, height, clock } = balances;
  const onChain = posted ?? final;
  if (confirmed === onChain) return { spendable: confirmed, clock };
  // The operator runs an entry as soon as it is eligible, and posts that a little later.
  if (confirmed !== undefined) return { spendable: confirmed, clock: max(clock, tip.height - finalityDepth) };

  const unposted = activity.filter(({ from, state }) => from === key && state === "confirmed");
  const less = (balance: bigint, debits: Activity[]) =>
    debits.some(({ amount }) => amount === everything) ? 0n : max(0n, balance - total(debits));
  const hasMovedOn = !lastWord || (height >= lastWord.height && onChain !== lastWord.posted);
  if (hasMovedOn) return { spendable: less(onChain, unposted), clock };
  const since = unposted.filter(({ timeMs }) => timeMs >= lastWord.atMs);
  return { spendable: less(min(lastWord.confirmed, lastWord.posted), since), clock: max(clock, lastWord.clock) };
}

/** Of several with one ID, the last. */
function distinct<Item extends { id: Hash }>(items: Item[]): Item[] {
  return [...new Map(items.map((item) => [item.id, item])).values()];
}

function total(items: { amount: bigint }[]): bigint {
  return sum(items.map(({ amount }) => amount));
}
