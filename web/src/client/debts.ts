// Checks what an office says that a rider owes. She is offered to repay only a ticket that she signed, and that a base
// node shows can never be charged.

import type { Activity } from "./activity";
import type { Debt } from "./agency";
import { max } from "./bytes";
import type { Header } from "./chain";
import { auditOrder, fateOfBill, fateOfOrder, orderLead } from "./fate";
import type { Signer } from "./keys";
import { briefly, type Network } from "./network";
import { heightOf, isClosed, isUsed, isUsedUp, lastTry, type NonceWindow, numberOf, orderOf, tryOf } from "./orders";
import { PaidLog } from "./paidlog";
import { isProcessed } from "./receipts";
import { amendsNumber } from "./refunds";
import { memoryStore, type Store } from "./store";
import { idOf, type Request, signRequest } from "./transactions";

/** Each costs a signature to check. Any more are offered once these are repaid. */
const debtsAtOnce = 16;

/**
 * Those of the debts that are borne out, each with the order that repays it. `outbox` is from `Wallet.list`: a repayment
 * that she has begun keeps its order, whatever the office names later. `store` is the wallet's, which knows where she has paid.
 */
export async function checkDebts(
  network: Network,
  signer: Signer,
  claimed: Debt[],
  outbox: Activity[],
  store: Store = memoryStore(),
): Promise<Debt[]> {
  const distinct = [...new Map(claimed.map((debt) => [debt.id, debt])).values()];
  const signed = distinct.slice(0, debtsAtOnce).filter((debt) => isHers(network, signer, debt));
  const log = new PaidLog(store, network.params.chain, signer.key);
  const settled = await Promise.all(signed.map((debt) => settlementOf(network, signer, debt, log)));
  const own = signed.filter((_, i) => settled[i] !== "paid");
  if (own.length === 0) return [];
  const window = await network.nonceWindow(signer.key);
  const status = await network.services.follower.getStatus({ ids: own.map(({ id }) => id) }, briefly);
  const denied = own.filter(({ nonce, expiry }, i) => {
    if (!isClosed(window, orderOf(nonce))) return isUsed(window, nonce) || expiry < window.clock;
    // A base node does not say what closed an order. A follower that has got as far would have the payment.
    if (status.prunedHeight > 0n && heightOf(orderOf(nonce)) <= status.prunedHeight + orderLead) return false;
    const receipt = status.receipts[i];
    return status.height >= window.height && receipt !== undefined && (!isProcessed(receipt) || receipt.failure !== "");
  });
  if (denied.length === 0) return [];
  const tip = await network.tip();
  const unpaid: Debt[] = [];
  for (const debt of denied) {
    if (!(await mayBePaid(network, signer, debt, window, tip))) unpaid.push(debt);
  }
  const withRepayment = async (debt: Debt) => {
    const repays = ({ kind, from, to, order }: Pick<Activity, "kind" | "from" | "to" | "order">) =>
      kind === "pay" &&
      from === signer.key &&
      to === debt.to &&
      order !== undefined &&
      numberOf(order) === amendsNumber(debt.id);
    const begun = outbox.find((item) => repays(item) && !item.over);
    const since = max(0n, heightOf(orderOf(debt.nonce)) - orderLead);
    const search = { payee: debt.to, order: debt.repayOrder, anyHeight: true, since, accept: repays };
    // Where the follower cannot tell, the office's word stands: the order that it names is charged once.
    const isShown =
      settled[signed.indexOf(debt)] === "repaid" || (await fateOfBill(network, search, tip)).is === "paid";
    const repaying = debt.repaying || isShown || begun?.state === "confirmed";
    return { ...debt, repayOrder: begun?.order ?? debt.repayOrder, repaying };
  };
  return Promise.all(unpaid.map(withRepayment));
}

/** Whether base nodes contradict a follower that knows of no payment of a debt's ticket. */
async function mayBePaid(
  network: Network,
  { key }: Signer,
  debt: Debt,
  window: NonceWindow,
  tip: Header,
): Promise<boolean> {
  const order = orderOf(debt.nonce);
  if (!isClosed(window, order)) return false;
  const question = { payer: key, order, onBase: false, payee: debt.to };
  let fate = await fateOfOrder(network, question, tip);
  if (fate.is !== "paid" || !fate.payment.proved) fate = await auditOrder(network, question, tip);
  if (fate.is === "paid") return fate.payment.id === debt.id;
  // An order that its account has not forgotten was closed by a payment, or else by the decline of its last try.
  return fate.is === "unknown" && tryOf(debt.nonce) < lastTry && isUsedUp(window, order);
}

/** What a base node shows at the places where this device has seen a debt's ticket, or its repayment, charged. */
async function settlementOf(network: Network, { key }: Signer, debt: Debt, log: PaidLog) {
  const positions = log.positionsOf(amendsNumber(debt.id));
  const found = positions.length > 0 ? [...(await network.executedAt(positions)).values()] : [];
  const runs = found.filter((run) => run !== "missing").filter(({ failure }) => !failure);
  if (runs.some(({ id }) => id === debt.id)) return "paid";
  const repays = ({ kind, from, to, amount, nonce }: Request) =>
    kind === "pay" &&
    from === key &&
    to === debt.to &&
    amount >= debt.amount &&
    numberOf(orderOf(nonce)) === amendsNumber(debt.id);
  return runs.some(({ request }) => repays(request)) ? "repaid" : undefined;
}

/** Signing is deterministic, and an ID covers the signature, so only a ticket that she has shown has this ID. */
function isHers(network: Network, signer: Signer, debt: Debt): boolean {
  if (debt.amount === 0n) return false;
  const ticket = signRequest(network.params.chain, signer, { kind: "pay", ...debt });
  return idOf(ticket) === debt.id && numberOf(debt.repayOrder) === amendsNumber(debt.id);
}
