// Asks what became of an order. These gather the evidence, and judge.ts weighs it. A node's failure is never thrown.

import { finalStates } from "./activity";
import { auditBlocks, auditPayments } from "./audit";
import { type Hash, type Key, max } from "./bytes";
import { deepestReorg, type Header } from "./chain";
import { codeOf, KestrelError, unless } from "./errors";
import type { Receipt } from "./gen/kestrel/v1/follower_pb";
import { type Evidence, judge, type Sighting, type Verdict } from "./judge";
import { briefly, type Network } from "./network";
import { isBeforeOpening } from "./opening";
import {
  decodeOrder,
  formatOrder,
  heightOf,
  isClosed,
  isPlain,
  numberOf,
  type Order,
  orderAfter,
  orderOf,
} from "./orders";
import { checkReceipts, isWellFormed, type Outcome } from "./receipts";
import { callTimeoutMs } from "./rpc";
import { isOnBase, type Request } from "./transactions";
import { TransitReader } from "./transit";

/** How long before its height an order can be paid. */
export const orderLead = 128n;
/** Most searches of a history end within the first page. */
const [firstPageSize, pageSize] = [100, 1000];
/** More orders than a wallet counts from one draw. */
const farBelow = 1n << 16n;
const noRequest = "00".repeat(32);

export type Payment = Outcome & Sighting;
export type Fate = Verdict<Payment>;
type Shown = Evidence<Payment>;

const silence = (): Shown => ({});

function earliestRun(order: Order): bigint {
  return isPlain(order) ? 0n : max(0n, heightOf(order) - orderLead);
}

export interface OrderQuestion {
  payer: Key;
  order: Order;
  onBase: boolean;
  /** Whom it was meant for, which makes the search quick if he was paid. */
  payee: Key;
  /** If it is closed, count his payment of a later order with its number. A refund takes that in its place. */
  renewals?: boolean;
}

function isSought({ order, payee, renewals }: OrderQuestion, paid: Pick<Outcome, "to" | "order">): boolean {
  if (paid.order === order) return true;
  if (!renewals || isPlain(order) || paid.to !== payee || paid.order === undefined) return false;
  return paid.order > order && numberOf(paid.order) === numberOf(order);
}

/** Whether a key has been charged for an order on one layer, by a request of any kind and to anybody. */
export async function fateOfOrder(network: Network, question: OrderQuestion, tip: Header): Promise<Fate> {
  const { payer, order, onBase, payee } = question;
  const possible = { from: earliestRun(order), through: tip.height };
  const ofBase = await askBase(network, question, tip).catch(silence);
  const byBase = judge(possible, [ofBase]);
  if (byBase.is !== "unknown") return byBase;
  if (ofBase.none?.from === 0n) question = { ...question, renewals: false }; // it is open
  // That an order is closed rules out no later payment of another.
  const weigh = (shown: Shown) =>
    judge(possible, shown.payments?.some((paid) => paid.order !== order) ? [shown] : [ofBase, shown]);

  if (onBase) {
    // A follower lists deposits and no transfers, so it can show a payment here but cannot rule one out.
    const { payments } = await askHistory(network, question, possible.from, tip).catch(silence);
    return weigh({ payments });
  }
  const since = ofBase.none?.from === 0n ? max(possible.from, ofBase.none.through + 1n) : possible.from;
  if (!isPlain(order)) {
    // The index has only payments to this payee, so it too rules nothing out.
    const accept = (paid: Payment) => paid.from === payer && isSought(question, paid);
    const search = { payee, order, since, anyHeight: question.renewals, accept };
    const { payments } = await askIndex(network, search, tip).catch(silence);
    if (payments) return weigh({ payments });
  }
  return weigh(await askHistory(network, question, since, tip).catch(silence));
}

/** What base nodes alone show of an order that is closed: its payment, or that its account has only forgotten it. */
export async function auditOrder(network: Network, question: OrderQuestion, tip: Header): Promise<Fate> {
  const since = earliestRun(question.order);
  const paid = await auditClosed(network, question, since, tip).catch(() => undefined);
  const payments = paid?.all
    .filter((found) => isSought(question, found))
    .map((found) => ({ ...found, position: 0n, proved: true }));
  const possible = { from: since, through: tip.height };
  return judge(possible, [{ ofBase: true, payments, none: paid?.isClosedForGood ? possible : undefined }]);
}

/** Unless it is closed for good, a reorg may just have taken its payment. */
async function auditClosed(network: Network, { payer, order, onBase }: OrderQuestion, since: bigint, tip: Header) {
  if (onBase) {
    const { accounts } = await network.services.base.getBaseAccounts({ keys: [payer], order: formatOrder(order) });
    const all = await auditBlocks(network, { payers: [payer], since }, tip);
    return all && { all: all.filter(({ kind }) => isOnBase(kind)), isClosedForGood: accounts[0]!.orderClosedForGood };
  }
  const window = await network.nonceWindow(payer);
  const all = await auditPayments(network, { payer, since: max(since, 1n), below: window.position }, tip);
  return all && { all, isClosedForGood: isClosed(window, order) };
}

/** Asks one window whether an order is closed. */
export type AskClosed = (order: Order) => Promise<boolean | undefined>;

/**
 * Whether a window shows that it has not merely forgotten an order. It forgets whole gaps, and the lowest first.
 * So an order was used if it is closed while the next, or any lower one, is open.
 */
export async function showsUsed(ask: AskClosed, order: Order): Promise<boolean | undefined> {
  const closed = await ask(order);
  if (!closed) return closed;
  const lower = order - (orderAfter(order) - order) * farBelow;
  return (
    (await Promise.all([orderAfter(order), lower].filter((other) => !isPlain(other)).map(ask))).includes(false) ||
    undefined
  );
}

/**
 * For an order that no batch has paid: whether the operator has closed it, or a forced request for it is in the queue.
 * It is undefined if either is not known.
 */
export async function isTakenUnposted(
  network: Network,
  payer: Key,
  order: Order,
  tip: Header,
  weigh = (ask: AskClosed) => ask(order),
): Promise<boolean | undefined> {
  if (isClosed(await network.nonceWindow(payer), order) || (await isBeforeOpening(network, payer, order))) return false;
  const isConfirmed = async (asked: Order) => {
    const asking = network.services.gateway.getConfirmedAccount({ key: payer, order: formatOrder(asked) }, briefly);
    const account = await unless("unknown_account", asking);
    return account ? account.orderClosed : false;
  };
  const isQueued = async () => {
    const entries = await new TransitReader(network, payer).readQueue(tip);
    // One that a batch had processed by the tip has failed, or the order would be paid.
    return entries?.some(
      (entry) => entry.height > tip.clock && entry.from === payer && entry.order === order && entry.kind !== "deposit",
    );
  };
  const answers = await Promise.all([weigh(isConfirmed), isQueued()].map((answer) => answer.catch(() => undefined)));
  return answers.includes(true) || (answers.includes(undefined) ? undefined : false);
}

interface PaymentQuestion {
  payee: Key;
  order: Order;
  /** Go by the order's number alone. */
  anyHeight?: boolean;
  /** The caller knows that no earlier block has one. */
  since?: bigint;
  /** Which payments count. */
  accept?: (payment: Payment) => boolean;
}

/** Whether anybody has made a payment of an order to a payee, on the rollup. */
export async function fateOfBill(network: Network, question: PaymentQuestion, tip: Header): Promise<Fate> {
  const since = max(question.since ?? 0n, question.anyHeight ? 0n : earliestRun(question.order));
  const shown = await askIndex(network, { ...question, since }, tip).catch(silence);
  return judge({ from: since, through: tip.height }, [shown]);
}

async function askBase(network: Network, { payer, order, onBase }: OrderQuestion, tip: Header): Promise<Shown> {
  const none = (from: bigint, through: bigint) => ({ ofBase: true, none: { from, through } });
  if (onBase) return (await network.isOpenOnBase(payer, order)) ? none(0n, tip.height) : {};
  const window = await network.nonceWindow(payer);
  if (!isClosed(window, order)) return none(0n, window.height);
  return none((await isBeforeOpening(network, payer, order)) ? 0n : window.height + 1n, tip.height);
}

/** Searches as many of the blocks as the follower keeps. */
async function askIndex(network: Network, question: PaymentQuestion & { since: bigint }, tip: Header): Promise<Shown> {
  const { payee, order, anyHeight, since, accept = () => true } = question;
  const signal = AbortSignal.timeout(briefly.timeoutMs);
  const found = await unless("pruned", paymentsOf(network, payee, order, { anyHeight, fromHeight: since, signal }));
  if (!found) {
    const { prunedHeight } = await askKept(network);
    return prunedHeight < since ? {} : askIndex(network, { ...question, since: prunedHeight + 1n }, tip);
  }
  const hasOrder = ({ order: paid }: Payment) =>
    paid === order || (anyHeight && paid !== undefined && numberOf(paid) === numberOf(order));
  const checked = await check(network, found.receipts, tip);
  if (!checked) return { contradicted: true };
  const payments = checked.filter((paid) => paid.kind === "pay" && paid.to === payee && hasOrder(paid) && accept(paid));
  return payments.length > 0 ? { payments } : { none: { from: since, through: found.height } };
}

/** Reads the payer's history back to a block, however long it is. */
async function askHistory(network: Network, question: OrderQuestion, since: bigint, tip: Header): Promise<Shown> {
  const { payer: key, order, onBase } = question;
  const kinds = onBase ? ["deposit"] : ["pay", "burn"];
  const mayBeSought = ({ to, order: named }: Receipt) =>
    isPlain(order) ? named === "" : isSought(question, { to, order: decodeOrder(named) }); // a receipt has no plain nonce
  const kept = await askKept(network);
  const none = { from: since, through: kept.height };
  let isInDoubt = false;
  let below: bigint | undefined;
  for (let cursor = ""; ;) {
    const limit = cursor ? pageSize : firstPageSize;
    const page = await network.services.follower.getHistory({ key, cursor, limit }, briefly).catch(codeOf);
    if (page === "unknown_account") break;
    if (page === "pruned" && kept.prunedHeight > 0n) {
      none.from = max(since, (await askKept(network)).prunedHeight + 1n);
      break;
    }
    if (typeof page === "string") return {};

    const recent = page.receipts.filter(({ batchHeight = 0n }) => batchHeight >= since);
    const likely = recent.filter((paid) => paid.from === key && kinds.includes(paid.kind) && mayBeSought(paid));
    const checked = await check(network, likely, tip);
    if (!checked) return { contradicted: true };
    const payments = checked.filter(
      (paid) => paid.from === key && kinds.includes(paid.kind) && isSought(question, paid),
    );
    if (payments.length > 0) return { payments };
    isInDoubt ||= checked.some((paid) => paid.order === undefined);
    if (!page.cursor || recent.length < page.receipts.length) break;

    const lowest = recent.at(-1)?.position;
    const goesOn = lowest !== undefined && (below === undefined || lowest < below);
    if (cursor && !goesOn) return {};
    [cursor, below] = [page.cursor, lowest];
  }
  return isInDoubt ? {} : { none };
}

/** A follower that denies a request first catches up, and then tells its tip and how far it has pruned. */
function askKept(network: Network): Promise<{ height: bigint; prunedHeight: bigint }> {
  return network.services.follower.getStatus({ ids: [noRequest] }, briefly);
}

/** The payments that receipts tell of, or undefined if a base node contradicts one. */
async function check(network: Network, receipts: Receipt[], tip: Header): Promise<Payment[] | undefined> {
  const claimed = receipts.filter((receipt) => isWellFormed(receipt) && !receipt.failure);
  const outcomes = await checkReceipts(network, claimed, tip);
  if (outcomes.some(({ state, failure }) => state === "disputed" || failure)) return undefined;
  return outcomes.map((outcome, i) => ({
    ...outcome,
    position: claimed[i]!.position ?? 0n,
    proved: finalStates.includes(outcome.state),
  }));
}

interface Search {
  /** How long to wait while there is none: at most 30,000. */
  waitMs?: number;
  /** Go by the order's number alone. */
  anyHeight?: boolean;
  /** The first block to search, so that a follower which lacks older ones can answer. */
  fromHeight?: bigint;
  signal?: AbortSignal;
}

/** The posted payments of an order to a payee, oldest first, by a follower's word. Each key can make one, of any amount. */
export async function paymentsOf(
  network: Network,
  payee: Key,
  order: Order,
  { waitMs = 0, anyHeight, fromHeight, signal }: Search = {},
) {
  const receipts: Receipt[] = [];
  for (let fromPosition = 0n; ;) {
    const request = {
      payee,
      order: formatOrder(order),
      anyHeight,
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

/** Whether no fork can put a request in a block any more. One that is in none by now never will be. */
export function isPastEveryFork(expiry: bigint, tip: Header): boolean {
  return tip.height >= expiry + deepestReorg;
}

/**
 * Whether a base node's refusal is a verdict. Its `expired` goes by the tip alone: a reorg can still put the request in
 * an earlier block, and the operator can run it until the rollup's clock has passed its expiry too. It never throws.
 */
export async function isVerdictOfBase(
  network: Network,
  code: string,
  request: Pick<Request, "kind" | "from" | "nonce" | "expiry"> & { id: Hash },
): Promise<boolean> {
  const { id, kind, from, nonce, expiry } = request;
  if (code !== "expired") return true;
  try {
    if (isOnBase(kind)) return isPastEveryFork(expiry, await network.tip()) && (await network.find(id)) === undefined;
    const window = await network.nonceWindow(from);
    return expiry < window.clock && !isClosed(window, orderOf(nonce));
  } catch {
    return false;
  }
}
