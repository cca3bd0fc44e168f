// Refunds a sale once, from any number of devices. A refund is tied to its sale on
// the chain: its order's number is the beginning of the sale's ID. journal/decisions/218 says why it is paid once.

import type { Activity } from "./activity";
import { auditBlocks, auditPayments } from "./audit";
import { type Hash, type Key, max, min } from "./bytes";
import type { Header } from "./chain";
import { KestrelError } from "./errors";
import { fateOfBill, fateOfOrder } from "./fate";
import type { Execution, Network } from "./network";
import { heightOf, isPlain, isUsedUp, newOrder, type NonceWindow, numberOf, type Order, orderOf } from "./orders";
import type { Intent } from "./purchases";
import { describeExecution, type Outcome } from "./receipts";
import { withRetries } from "./rpc";
import { isOnBase, lifetime } from "./transactions";
import { expiryInHerTurn } from "./turns";

/** How many heights' orders are a sale's own, before those of its next twin. */
const ordersPerTwin = 4n;

type Payment = Pick<Activity, "id" | "kind" | "from" | "to" | "amount" | "order">;

/** The number of every order that refunds or repays a payment: the first 28 bits of its ID. */
export function amendsNumber(id: Hash): bigint {
  return BigInt(`0x${id.slice(0, 7)}`);
}

export function isRefundOf(sale: Payment, { kind, to, amount, order }: Payment): boolean {
  const paysBack = kind === "pay" && sale.kind === "pay" && to === sale.from && amount === sale.amount;
  return paysBack && order !== undefined && numberOf(order) === amendsNumber(sale.id);
}

/** By hand she can pay a refund's order with any kind of request. */
function givesBack(sale: Payment, other: Payment): boolean {
  return isRefundOf(sale, { ...other, kind: "pay" });
}

/** Nothing can be sent, because the base chain cannot rule out an earlier refund, and the follower shows none. */
export class RefundUnknown extends KestrelError {
  /**
   * @param order ties a payment to the sale, for a vendor whose own books have no refund. Absent if one is likely.
   * @param doubtful is a payment that may be the refund, or may be a stranger's.
   */
  constructor(
    readonly order?: Order,
    readonly doubtful?: Payment,
  ) {
    super("refund_unknown", "the sale may have been refunded already");
  }
}

/** Nothing can be sent yet. It is "pending" if a follower shows a refund that no base node has executed so far. */
export class RefundWaits extends KestrelError {
  constructor(readonly why: "pending" | "office's turn") {
    super("too_early", why === "pending" ? "a refund has just been posted" : "for now only an office may refund it");
  }
}

/**
 * What to give `Wallet.pay` so that it pays a sale back, or undefined if a base node shows that that has been done.
 * The follower only says where to look. The sale must be final.
 * @param office is the key with which the payee's office refunds, if she has one.
 */
export async function prepareRefund(network: Network, sale: Payment, office?: Key): Promise<Intent | undefined> {
  const tip = await network.tip();
  const run = await finalRunOf(network, sale, tip);
  const { from, to } = sale;
  const since = run.batchHeight;

  // One order at a time, which is charged once. After the sale's expiry, an office may refund it too.
  const twins = await twinsOf(network, sale, since);
  const rank = BigInt(twins.filter((id) => id < sale.id).length);
  const first = newOrder(since + rank * ordersPerTwin, amendsNumber(sale.id));
  const expiry = min(run.request.expiry, since + lifetime);
  const window = await network.nonceWindow(to);
  const order = lowestOpenOrder(first, window);
  if (order === first && tip.height <= expiry) return { order, expiry, isRefund: true };

  const whose = (refund: Order) => {
    const twin = (heightOf(refund) - since) / ordersPerTwin;
    if (twins.length === 0) return "own";
    if (heightOf(refund) < since || twin > twins.length) return "either";
    return twin === rank ? "own" : "twin's";
  };
  const accept = (other: Outcome) =>
    !other.failure &&
    givesBack(sale, other) &&
    (other.from === to
      ? whose(other.order!) !== "twin's"
      : other.from !== from && other.batchHeight > run.request.expiry);
  const isOwn = (other: Outcome) => accept(other) && whose(other.order!) === "own" && [to, office].includes(other.from);

  const fate = await fateOfBill(network, { payee: from, order: first, anyHeight: true, since, accept }, tip);
  const found = fate.is === "paid" ? await provedAmong(network, fate.all, tip) : [];
  if (found.some(isOwn)) return undefined;
  const unproved = fate.is === "paid" ? fate.all.filter(({ id }) => !found.some((other) => other.id === id)) : [];
  if (unproved.some((other) => isOwn(other) && other.batchHeight > window.height)) throw new RefundWaits("pending");

  const isLate = tip.height > expiry;
  const lastBlock = isLate ? expiryInHerTurn(run.request.expiry, tip.settled.clock, tip.height) : expiry;
  if (lastBlock === undefined && fate.is === "unpaid") throw new RefundWaits("office's turn");
  const isUnused = await wentElsewhere(network, sale, first, order, tip);
  // Only an audit shows that the follower hides no refund of her office's, but it may have too much to read.
  const audited =
    isUnused && !isLate ? [] : await auditPayments(network, { payee: from, since, below: window.position }, tip);
  if (audited?.some(isOwn)) return undefined;

  const onBase = order === first ? [] : await paidInBaseMoney(network, sale, first, tip);
  const doubtful =
    [...found, ...(audited ?? unproved)].find(accept) ?? onBase?.find((other) => whose(other.order!) !== "twin's");
  const isRuledOut = audited !== undefined || (isUnused && fate.is === "unpaid" && office === undefined);
  if (isRuledOut && onBase && !doubtful && whose(order) === "own") {
    if (lastBlock === undefined) throw new RefundWaits("office's turn");
    return { order, expiry: lastBlock, isRefund: true };
  }
  throw new RefundUnknown(isUsedUp(window, first) && !audited && !isUnused ? undefined : order, doubtful);
}

/** Each sending checks its own order on the other layer. This looks for the sale's earlier ones, or gives undefined. */
async function paidInBaseMoney(
  network: Network,
  sale: Payment,
  first: Order,
  tip: Header,
): Promise<Outcome[] | undefined> {
  const paid = await auditBlocks(network, { payers: [sale.to], since: heightOf(first) }, tip);
  if (paid) return paid.filter((other) => isOnBase(other.kind) && givesBack(sale, other));
  return (await network.isOpenOnBase(sale.to, first)) ? [] : undefined;
}

async function finalRunOf(network: Network, sale: Payment, tip: Header): Promise<Execution> {
  const { receipts, prunedHeight } = await network.services.follower.getStatus({ ids: [sale.id] });
  const position = receipts[0]?.position;
  const run = position === undefined ? undefined : (await network.executedAt([position])).get(position);
  if (run === "missing" || (!run && prunedHeight)) throw new KestrelError("pruned", "no node keeps the sale's receipt");
  if (run?.id !== sale.id || describeExecution(run, tip).state !== "final") {
    throw new KestrelError("too_early", "no base node shows the sale as final");
  }
  const { kind, from, to, amount } = run.request;
  if (kind !== "pay" || from === to) throw new KestrelError("wrong_kind", "that is not a sale");
  if (from !== sale.from || to !== sale.to || amount !== sale.amount) {
    throw new KestrelError("bad_proof", "the base chain has other parties, or another amount");
  }
  return run;
}

/**
 * The other sales of a sale's block that have its parties, amount and number. One that the follower hides
 * can make this refund a twin's, but never makes more refunds than there were sales.
 */
async function twinsOf(network: Network, sale: Payment, block: bigint): Promise<Hash[]> {
  const hasNumber = ({ id }: { id: Hash }) => id !== sale.id && amendsNumber(id) === amendsNumber(sale.id);
  const ask = (cursor: string) =>
    withRetries(async () => {
      const page = await network.services.follower.getStatement({
        key: sale.from,
        fromHeight: block,
        toHeight: block,
        cursor,
      });
      if (page.period && page.period.closingHeight < block)
        throw new KestrelError("unavailable", "the follower is behind");
      return page;
    });
  let page = await ask("");
  const named = page.lines.filter(hasNumber);
  while (page.cursor) {
    page = await ask(page.cursor);
    named.push(...page.lines.filter(hasNumber));
  }
  const isAlike = ({ request: { kind, from, to, amount }, failure, batchHeight }: Execution) =>
    kind === "pay" &&
    from === sale.from &&
    to === sale.to &&
    amount === sale.amount &&
    !failure &&
    batchHeight === block;
  return (await executionsOf(network, named)).filter((run) => hasNumber(run) && isAlike(run)).map(({ id }) => id);
}

/** Whether a base node shows that each of a sale's orders, below an open one, paid for something else. */
async function wentElsewhere(
  network: Network,
  sale: Payment,
  first: Order,
  open: Order,
  tip: Header,
): Promise<boolean> {
  for (let order = first; order < open; order = newOrder(heightOf(order) + 1n, numberOf(order))) {
    const fate = await fateOfOrder(network, { payer: sale.to, order, onBase: false, payee: sale.from }, tip);
    const [paid] = fate.is === "paid" ? await provedAmong(network, [fate.payment], tip) : [];
    if (paid?.from !== sale.to || paid.order !== order || isOnBase(paid.kind) || givesBack(sale, paid)) return false;
  }
  return true;
}

/** What a base node has executed at the places that a follower names. */
async function executionsOf(network: Network, named: { position: bigint }[]): Promise<Execution[]> {
  const runs = await network.executedAt(named.map(({ position }) => position));
  return [...runs.values()].filter((found) => found !== "missing");
}

async function provedAmong(network: Network, named: { position: bigint }[], tip: Header): Promise<Outcome[]> {
  return (await executionsOf(network, named))
    .filter(({ failure }) => !failure)
    .map((run) => describeExecution(run, tip));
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
