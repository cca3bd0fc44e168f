// When a rollup account was opened. The deposit that opens one closes its earlier orders: docs/protocol.md, section 7.

import { type Key, max, min } from "./bytes";
import { finalityDepth, type Header } from "./chain";
import { KestrelError } from "./errors";
import type { ExitStatus, Network } from "./network";
import { heightOf, isPlain, type Order } from "./orders";
import { type Entry, searchQueue } from "./transit";

/** Whether the deposit that opens a key's rollup account closes an order before it can run, or will do so. */
export async function isBeforeOpening(network: Network, key: Key, order: Order): Promise<boolean> {
  if (isPlain(order)) return false;
  const lastInTime = heightOf(order) - finalityDepth;
  const { tip, opened, turn, exitHeight } = await network.exitStatus(key);
  // The turn is the opening deposit's height until there is an exit, and 0 for an account of the genesis.
  let depositHeight = opened ? turn : tip.height;
  if (exitHeight > 0n) depositHeight = await findOpening(network, key, max(0n, lastInTime), tip);
  if ((opened && depositHeight === 0n) || depositHeight <= lastInTime) return false;
  const { mandate } = await network.services.base.getChain({});
  return mandate?.ordersFrom !== undefined && depositHeight >= mandate.ordersFrom;
}

/** Whether the deposit that opens a queued payment's payee is ahead of it. */
export async function isOpenFor(network: Network, { id, to, height }: Entry): Promise<boolean> {
  const { tip, opened, turn, exitHeight } = await network.exitStatus(to);
  if (!opened || turn < height) return opened;
  const depositHeight = exitHeight > 0n ? await findOpening(network, to, height, tip).catch(() => 0n) : turn;
  if (depositHeight !== height) return depositHeight < height;
  const block = await searchQueue(network, to, height, height);
  return block?.find((entry) => entry.id === id || (entry.kind === "deposit" && entry.to === to))?.id !== id;
}

/** For an account that has exited: a height from which its opening closes no order, and which does not move with the tip. */
export async function openingAfterExit(network: Network, key: Key, { tip, turn }: ExitStatus): Promise<bigint> {
  if (turn + finalityDepth < tip.height) return turn + finalityDepth;
  const { open, height } = await network.rollupAccount(key);
  return open ? height : (await findOpening(network, key, 0n, tip)) + finalityDepth;
}

/**
 * The height of the deposit that opened an account, or else 0 if that is no later than `after`. Accounts are numbered as
 * they open, so the headers show between which two clocks it ran.
 */
async function findOpening(network: Network, key: Key, after: bigint, tip: Header): Promise<bigint> {
  const { proof } = await network.services.base.getRollupAccount({ key });
  const hasAccount = ({ settled }: Header) => proof !== undefined && proof.index < settled.accounts;
  let [without, having] = [tip, tip];
  if (hasAccount(tip)) without = await network.header(min(after, tip.height));
  if (hasAccount(without)) return 0n;
  while (without.height + 1n < having.height) {
    const middle = await network.header((without.height + having.height) / 2n);
    if (hasAccount(middle)) having = middle;
    else without = middle;
  }
  const through = hasAccount(having) ? having.settled.clock : tip.height;
  const entries = await searchQueue(network, key, without.settled.clock + 1n, through);
  const deposit = entries?.find(({ kind, to }) => kind === "deposit" && to === key);
  if (!deposit) throw new KestrelError("unavailable", "no base node shows when the account was opened");
  return deposit.height;
}
