// Checks what an office says that a rider owes. She is offered to repay only a ticket that she signed, and that a base
// node shows can never be charged.

import type { Activity } from "./activity";
import type { Debt } from "./agency";
import { max } from "./bytes";
import type { Header } from "./chain";
import { fateOfBill, fateOfOrder, orderLead, paymentsOfNumber } from "./fate";
import type { Signer } from "./keys";
import type { Network } from "./network";
import { heightOf, isClosed, isUsed, newOrder, numberOf, orderOf } from "./orders";
import { amendsNumber } from "./refunds";
import { idOf, signRequest } from "./transactions";

/** Each costs a signature to check. Any more are offered once these are repaid. */
const debtsAtOnce = 16;

/**
 * Those of the debts that are borne out, each with the order that repays it. `outbox` is from `Wallet.list`: a repayment
 * that she has begun keeps its order, whatever the office names later.
 */
export async function checkDebts(
  network: Network,
  signer: Signer,
  claimed: Debt[],
  outbox: Activity[],
): Promise<Debt[]> {
  const distinct = [...new Map(claimed.map((debt) => [debt.id, debt])).values()];
  const signed = distinct.slice(0, debtsAtOnce).filter((debt) => isHers(network, signer, debt));
  if (signed.length === 0) return [];
  const tip = await network.tip();
  const unpaid: Debt[] = [];
  for (const debt of signed) {
    if (await isNeverCharged(network, signer, debt, tip)) unpaid.push(debt);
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
    const vouched = await paymentsOfNumber(network, signer.key, newOrder(since, amendsNumber(debt.id)), tip);
    const isShown = vouched ? vouched.some(repays) : (await fateOfBill(network, search, tip)).is === "paid";
    const repaying = debt.repaying || isShown || begun?.state === "confirmed";
    return { ...debt, repayOrder: begun?.order ?? debt.repayOrder, repaying };
  };
  return Promise.all(unpaid.map(withRepayment));
}

/** Only the base chain's word counts. If nobody can tell, she is offered no debt. */
async function isNeverCharged(network: Network, { key }: Signer, debt: Debt, tip: Header): Promise<boolean> {
  const window = await network.nonceWindow(key);
  if (!isClosed(window, orderOf(debt.nonce))) {
    return isUsed(window, debt.nonce) || debt.expiry < (await network.header(window.height)).batchClock;
  }
  const fate = await fateOfOrder(network, key, orderOf(debt.nonce), tip, { window, payee: debt.to });
  return (
    fate.is === "forgotten" ||
    (fate.is === "paid" && fate.isFinal && (fate.payment.to !== debt.to || fate.payment.covered === true))
  );
}

/** Signing is deterministic, and an ID covers the signature, so only a ticket that she has shown has this ID. */
function isHers(network: Network, signer: Signer, debt: Debt): boolean {
  if (debt.amount === 0n) return false;
  const ticket = signRequest(network.params.chain, signer, { kind: "pay", ...debt });
  return idOf(ticket) === debt.id && numberOf(debt.repayOrder) === amendsNumber(debt.id);
}
