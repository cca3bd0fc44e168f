// Asks what became of an order: docs/protocol.md, section 16.2. A node's failure is never thrown, and is never taken for an answer.

import { finalStates } from "./activity";
import { type Hash, type Key, max } from "./bytes";
import type { Header } from "./chain";
import { KestrelError, unless } from "./errors";
import { OrderState, type Receipt } from "./gen/kestrel/v1/follower_pb";
import { Tier } from "./gen/kestrel/v1/common_pb";
import { briefly, type Network } from "./network";
import { formatOrder, heightOf, isClosed, isPlain, type NonceWindow, numberOf, type Order } from "./orders";
import { checkReceipts, isProcessed, isWellFormed, type Outcome } from "./receipts";
import { callTimeoutMs } from "./rpc";

/** How long before its height an order can be paid. */
export const orderLead = 128n;

/** How far a base site's follower may trail the tip, and still rule a payment out. */
const longestLag = 8n;

export type Payment = Outcome & { position: bigint; try: number };

export type Fate =
  /** It is final only on a base node's word. */
  | { is: "paid"; payment: Payment; isFinal: boolean }
  /** No block up to `height` has paid it, by a follower's word. `declined` is the last run that used a try. */
  | { is: "open"; height: bigint; declined?: Receipt }
  /** It is closed for good and was never paid, by the base chain's word. */
  | { is: "forgotten" }
  | { is: "unknown" };

/** A follower's word on some of a key's orders, in one call. It has none of those that it did not get to. */
export async function askFollower(network: Network, payer: Key, orders: Order[]) {
  const questions = orders.map((order) => ({ payer, order: formatOrder(order) }));
  const answer = await network.services.follower.getOrder({ questions }, briefly).catch(() => undefined);
  return { height: answer?.height ?? 0n, orders: new Map(orders.map((order, i) => [order, answer?.orders[i]])) };
}

interface Known {
  /** For a caller that asks about many orders at once. */
  ask?: () => ReturnType<typeof askFollower>;
  /** The payer's, if the caller has just read it. */
  window?: NonceWindow;
  /** An order can have both a run that she paid and one that the float did. His counts. */
  payee?: Key;
  /** The requests that may have paid a plain nonce, which nodes find only by their IDs. */
  ids?: Hash[];
}

/** What became of one of a key's orders on the rollup, whichever device signed it. */
export async function fateOfOrder(
  network: Network,
  payer: Key,
  order: Order,
  tip: Header,
  known: Known = {},
): Promise<Fate> {
  const { base, follower } = network.services;
  const questions = [{ payer, order: formatOrder(order) }];
  async function paymentIn(receipts: (Receipt | undefined)[]): Promise<Payment | undefined> {
    const checked = await check(
      network,
      receipts.filter((receipt) => receipt !== undefined),
      tip,
    ).catch(() => undefined);
    // A receipt has no plain nonce until a base node has shown its request.
    const own = checked?.filter(
      ({ kind, from, order: paid = order }) => kind !== "deposit" && from === payer && paid === order,
    );
    return own?.find(({ to }) => to === known.payee) ?? own?.[0];
  }
  const paid = (payment: Payment, isFinal = true): Fate => ({
    is: "paid",
    payment,
    isFinal: isFinal && finalStates.includes(payment.state),
  });

  if (isPlain(order)) {
    const status = await follower.getStatus({ ids: known.ids }, briefly).catch(() => undefined);
    const payment = await paymentIn(
      status?.receipts.filter((one) => isProcessed(one) && known.ids?.includes(one.id)) ?? [],
    );
    return payment ? paid(payment) : { is: "unknown" };
  }
  const answer = await (known.ask?.() ?? askFollower(network, payer, [order]));
  const said = answer.orders.get(order);
  const payment = await paymentIn([said?.paid, said?.covered]);
  // That the float has paid does not show that she has not.
  if (payment && !payment.covered) return paid(payment);

  const window = known.window ?? (await network.nonceWindow(payer).catch(() => undefined));
  if (window && isClosed(window, order)) {
    const vouched = (await base.getOrder({ questions }, briefly).catch(() => undefined))?.orders[0];
    if (vouched?.state === OrderState.FORGOTTEN && vouched.tier === Tier.FINAL) return { is: "forgotten" };
    const shown = await paymentIn([vouched?.paid, vouched?.covered]);
    if (shown) return paid(shown);
  } else if (!payment && said?.state === OrderState.OPEN) {
    return { is: "open", height: answer.height, declined: said.declined };
  }
  return payment ? paid(payment, false) : { is: "unknown" };
}

/** A key's payments of an order, and of the higher ones with its number. It is undefined unless a base site shows them all. */
export async function paymentsOfNumber(
  network: Network,
  payer: Key,
  order: Order,
  tip: Header,
): Promise<Payment[] | undefined> {
  try {
    const questions = [{ payer, order: formatOrder(order), withRenewals: true }];
    const { orders, height } = await network.services.base.getOrder({ questions }, briefly);
    const { state, paid, renewals, renewalsIncomplete } = orders[0]!;
    const isKnown = state !== OrderState.UNSPECIFIED && state !== OrderState.PRUNED && !renewalsIncomplete;
    return isKnown && height + longestLag >= tip.height
      ? await check(network, paid ? [paid, ...renewals] : renewals, tip)
      : undefined;
  } catch {
    return undefined;
  }
}

/** The payments that receipts tell of, or undefined if a base node contradicts one. */
async function check(network: Network, receipts: Receipt[], tip: Header): Promise<Payment[] | undefined> {
  const claimed = receipts.filter((receipt) => isWellFormed(receipt) && !receipt.failure);
  const outcomes = await checkReceipts(network, claimed, tip);
  if (outcomes.some(({ state, failure }) => state === "disputed" || failure)) return undefined;
  return outcomes.map((outcome, i) => ({ ...outcome, position: claimed[i]!.position ?? 0n, try: claimed[i]!.try }));
}

interface BillQuestion {
  payee: Key;
  order: Order;
  /** Go by the order's number alone. */
  anyHeight?: boolean;
  /** Count what the operator's float has paid in a payer's place. */
  withCovered?: boolean;
  /** The caller knows that no earlier block has one. */
  since?: bigint;
  /** Which payments count. */
  accept?: (payment: Payment) => boolean;
}

/** "Unpaid" is the follower's word. */
export type BillFate = { is: "paid"; all: Payment[] } | { is: "unpaid" } | { is: "unknown" };

/** Whether anybody has made a payment of an order to a payee. Each key can make one. */
export async function fateOfBill(network: Network, question: BillQuestion, tip: Header): Promise<BillFate> {
  const { payee, order, anyHeight, withCovered, since = 0n, accept = () => true } = question;
  const fromHeight = max(since, anyHeight ? 0n : heightOf(order) - orderLead);
  const hasOrder = ({ order: paid }: Payment) =>
    paid === order || (anyHeight && paid !== undefined && numberOf(paid) === numberOf(order));
  try {
    const search = (fromHeight: bigint) =>
      paymentsOf(network, payee, order, {
        anyHeight,
        withCovered,
        fromHeight,
        signal: AbortSignal.timeout(briefly.timeoutMs),
      });
    const whole = await unless("pruned", search(fromHeight));
    // What a follower still keeps can show a payment, though it rules none out.
    const found = whole ?? (await search((await prunedHeightOf(network)) + 1n));
    const checked = await check(network, found.receipts, tip);
    const all = checked?.filter((paid) => paid.kind === "pay" && paid.to === payee && hasOrder(paid) && accept(paid));
    if (all?.length) return { is: "paid", all: [...new Map(all.map((paid) => [paid.id, paid])).values()] };
    return { is: all && whole && found.height >= tip.height ? "unpaid" : "unknown" };
  } catch {
    return { is: "unknown" };
  }
}

/** A follower that denies a request says how far it has pruned. */
async function prunedHeightOf(network: Network): Promise<bigint> {
  return (await network.services.follower.getStatus({ ids: ["00".repeat(32)] }, briefly)).prunedHeight;
}

interface Search {
  /** How long to wait while there is none: at most 30,000. */
  waitMs?: number;
  /** Go by the order's number alone. */
  anyHeight?: boolean;
  /** Also list what the operator's float has paid in a payer's place. */
  withCovered?: boolean;
  /** The first block to search, so that a follower which lacks older ones can answer. */
  fromHeight?: bigint;
  signal?: AbortSignal;
}

/** The posted payments of an order to a payee, oldest first, by a follower's word. Each key can make one, of any amount. */
export async function paymentsOf(
  network: Network,
  payee: Key,
  order: Order,
  { waitMs = 0, anyHeight, withCovered, fromHeight, signal }: Search = {},
) {
  const receipts: Receipt[] = [];
  for (let fromPosition = 0n; ;) {
    const request = {
      payee,
      order: formatOrder(order),
      anyHeight,
      withCovered,
      fromHeight,
      fromPosition,
      waitMs: receipts.length > 0 ? 0 : waitMs,
    };
    const page = await network.services.follower.findPayments(request, { signal, timeoutMs: waitMs + callTimeoutMs });
    receipts.push(...page.receipts);
    if (page.nextPosition === undefined) return { receipts, height: page.height };
    if (page.nextPosition <= fromPosition) throw new KestrelError("bad_proof", "the follower's pages do not advance");
    fromPosition = page.nextPosition;
  }
}
