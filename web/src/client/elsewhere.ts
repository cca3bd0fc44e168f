// Finds the forced requests of a key's other devices that have failed: journal/bugs/B8-pages-*.md.
// A follower only says where to look, and paying must work without one.

import type { Hash, Key } from "./bytes";
import type { Header } from "./chain";
import { briefly, type Execution, type Network } from "./network";
import { isUsed, type NonceWindow, type Purpose } from "./nonces";

/** How many of an account's newest runs are looked through. */
const historySearched = 100;

/** A request whose run from the queue is said to have failed, and whether another run of it is said to have paid. */
export interface Hint {
  id: Hash;
  charged: boolean;
}

/** The follower's word on the forced requests that `wanted` may repeat, and whose run left them valid. Silence gives none. */
export async function askForFailures(network: Network, key: Key, wanted: Purpose): Promise<Hint[]> {
  const asking = network.services.follower.getHistory({ key, limit: historySearched }, briefly);
  const runs = (await asking.catch(() => undefined))?.receipts.slice(0, historySearched) ?? [];
  const alike = runs.filter(({ kind, from, to }) => kind === wanted.kind && from === key && to === wanted.to);
  return alike
    .filter(
      ({ id, failure, queueHeight }) => failure && failure !== "nonce_used" && queueHeight && /^[0-9a-f]{64}$/.test(id),
    )
    .map(({ id }) => ({ id, charged: alike.some((other) => other.id === id && !other.failure) }));
}

/**
 * What a base node executed of them, leaving out those that have expired or been replaced. `unjudged` are those that
 * may have run and are not executed yet. Until one is, a page cannot get its bytes, and so knows nothing of its nonce.
 */
export async function checkFailures(network: Network, hints: Hint[], nonces: NonceWindow, tip: Header) {
  const failures: Execution[] = [];
  const unjudged: Hash[] = [];
  for (const { id, charged } of hints) {
    const entry = await network.queueEntry(id);
    if (!entry) continue;
    const run = (await network.executedFromQueue([entry.index])).get(entry.index);
    if (!run && (await network.mayHaveRun(entry, tip))) unjudged.push(id);
    if (!run || run === "missing" || !run.failure || run.request.expiry < nonces.clock) continue;
    if (charged || !isUsed(nonces, run.request.nonce)) failures.push(run);
  }
  return { failures, unjudged };
}

/** Whether a base node has dealt with all of some requests that a follower named, and shows none to be another key's. */
export async function areBorneOut(network: Network, ids: Hash[], key: Key): Promise<boolean> {
  for (const id of ids) {
    const entry = await network.queueEntry(id);
    if (!entry) continue; // a reorg has dropped it
    const run = (await network.executedFromQueue([entry.index])).get(entry.index);
    if (!run || (run !== "missing" && run.request.from !== key)) return false;
  }
  return true;
}
