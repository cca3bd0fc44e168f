// Refunds a sale once, from any number of devices. A refund is tied to its sale on
// the chain: its order's number is the beginning of the sale's ID. journal/decisions/218 says why it is paid once.

import type { Activity } from "./activity";
import { type Hash, max, min } from "./bytes";
import { KestrelError } from "./errors";
import { fateOfBill } from "./fate";
import type { Receipt } from "./gen/kestrel/v1/follower_pb";
import type { Execution, Network } from "./network";
import { heightOf, isClosed, isPlain, newOrder, type NonceWindow, numberOf, type Order, orderOf } from "./orders";
import type { Intent } from "./purchases";
import { describeExecution, type Outcome } from "./receipts";
import { lifetime } from "./transactions";

const receiptsChecked = 16;

type Payment = Pick<Activity, "id" | "kind" | "from" | "to" | "amount" | "order">;

/** The number of every order that refunds or repays a payment: the first 28 bits of its ID. */
export function amendsNumber(id: Hash): bigint {
  return BigInt(`0x${id.slice(0, 7)}`);
}

export function isRefundOf(sale: Payment, { kind, to, amount, order }: Payment): boolean {
  const paysBack = kind === "pay" && sale.kind === "pay" && to === sale.from && amount === sale.amount;
  return paysBack && order !== undefined && numberOf(order) === amendsNumber(sale.id);
}

/** Nothing can be sent, because the base chain cannot rule out an earlier refund, and the follower shows none. */
export class RefundUnknown extends KestrelError {
  /** @param order ties a payment to the sale, for a vendor whose own books have no refund. Absent if one is likely. */
  constructor(readonly order?: Order) {
    super("refund_unknown", "the sale may have been refunded already");
  }
}

/**
 * What to give `Wallet.pay` so that it pays a sale back, or undefined if a base node shows that that has been done.
 * The follower only says where to look. The sale must be final.
 */
export async function prepareRefund(network: Network, sale: Payment): Promise<Intent | undefined> {
  const tip = await network.tip();
  const { receipts } = await network.services.follower.getStatus({ ids: [sale.id] });
  const run = (await executionsOf(network, receipts)).find(({ id }) => id === sale.id);
  if (!run || describeExecution(run, tip).state !== "final") {
    throw new KestrelError("too_early", "no base node shows the sale as final");
  }
  const { kind, from, to, amount } = run.request;
  if (kind !== "pay" || from === to) throw new KestrelError("wrong_kind", "that is not a sale");
  if (from !== sale.from || to !== sale.to || amount !== sale.amount) {
    throw new KestrelError("bad_proof", "the base chain has other parties, or another amount");
  }

  // One order, which is charged once; and only until the sale's expiry, after which an office may refund it.
  const order = newOrder(run.batchHeight, amendsNumber(sale.id));
  const expiry = min(run.request.expiry, run.batchHeight + lifetime);
  const window = await network.nonceWindow(to);
  const isOpen = !isClosed(window, order);
  if (isOpen && tip.height <= expiry) return { order, expiry };

  const accept = (other: Outcome) => {
    const mayRefund = other.from === to || (other.from !== from && other.batchHeight > run.request.expiry);
    return mayRefund && isRefundOf(sale, other);
  };
  const fate = await fateOfBill(network, { payee: from, order, anyHeight: true, since: run.batchHeight, accept }, tip);
  if (fate.is === "paid") {
    const isRefund = (other: Execution) => !other.failure && accept(describeExecution(other, tip));
    if ((await executionsOf(network, fate.all)).some(isRefund)) return undefined;
  }
  // An account forgets its lowest orders first, so one that is closed above an open one has been used.
  const isUsed = !isOpen && window.gaps.some((gap) => !isPlain(gap.from) && gap.from < order);
  throw new RefundUnknown(isUsed ? undefined : lowestOpenOrder(order, window));
}

/** What a base node has executed at the places that the first few of a follower's receipts name. */
async function executionsOf(network: Network, receipts: Pick<Receipt, "position">[]): Promise<Execution[]> {
  const positions = receipts.slice(0, receiptsChecked).flatMap(({ position }) => position ?? []);
  return [...(await network.executedAt(positions)).values()].filter((found) => found !== "missing");
}

/** The lowest order with another's number, from that on. Every device chooses the same until it is closed for good. */
export function lowestOpenOrder(first: Order, { gaps }: Pick<NonceWindow, "gaps">): Order {
  const number = numberOf(first);
  let order = first;
  for (const gap of gaps.filter(({ from }) => !isPlain(from))) {
    order = newOrder(max(heightOf(first), heightOf(gap.from)), number);
    if (order < orderOf(gap.from)) order = newOrder(heightOf(order) + 1n, number);
    if (order < gap.to) break;
  }
  return order;
}
