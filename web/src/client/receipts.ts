// Checks a follower's receipts against the base chain. A follower only says where to look: whatever is
// called final or paid out here is what a base node executed at that place, in a batch that is deep enough.

import { type Activity, depthOf } from "./activity";
import { finalityDepth, type Header } from "./chain";
import { type Receipt, Stage } from "./gen/kestrel/v1/follower_pb";
import { briefly, type Execution, type Network } from "./network";
import { decodeOrder, endsTry, isClosed, orderOf } from "./orders";
import { burns, type Request } from "./transactions";

/** Whether a follower says that a batch has processed a request. */
export function isProcessed({ stage }: Receipt): boolean {
  return stage === Stage.POSTED || stage === Stage.FINAL || stage === Stage.CLAIMED;
}

/** Whether a receipt can be shown at all. */
export function isWellFormed({ kind, from, to }: Receipt): boolean {
  const isKey = (text: string) => /^[0-9a-f]{66}$/.test(text);
  return ["pay", "burn", "exit", "deposit"].includes(kind) && isKey(to) && (from === "" || isKey(from));
}

/** Restates what a base node executed. */
export function describeExecution({ id, request, failure, covered, batchHeight }: Execution, tip: Header): Outcome {
  const { kind, from, to, amount, nonce, sale } = request;
  const depth = depthOf(batchHeight, tip);
  const progress = depth >= finalityDepth ? "final" : "posted";
  const order = kind === "exit" ? undefined : orderOf(nonce);
  return {
    id,
    kind,
    from,
    to,
    amount,
    order,
    sale,
    covered,
    depth,
    failure,
    batchHeight,
    state: failure ? "failed" : progress,
  };
}

/** What became of a request that a batch has processed, and that batch's block. A failure's amount is what it asked for. */
export type Outcome = Omit<Activity, "timeMs"> & { batchHeight: bigint };

/**
 * A payment or a burn can run many times, and take effect in any one run. So a run that failed, and did not use
 * up its try, is its fate only while a base node shows its order as open, and the operator does not confirm it.
 */
export async function weighFailure(network: Network, outcome: Outcome): Promise<Outcome> {
  const { id, kind, from, order, failure } = outcome;
  if (!failure || (kind !== "pay" && kind !== "burn")) return outcome;
  if (order !== undefined && endsTry(order, failure)) return outcome;
  const [nonces, answer] = await Promise.all([
    network.nonceWindow(from),
    network.services.gateway.getConfirmation({ id }, briefly).catch(() => undefined),
  ]);
  const closed = failure === "nonce_used" || (order !== undefined && isClosed(nonces, order));
  return closed || (answer && !answer.dropped) ? { ...outcome, state: "unknown" } : outcome;
}

/** Restates receipts of processed requests, in order. Those that are said to be final are checked. */
export async function checkReceipts(network: Network, receipts: Receipt[], tip: Header): Promise<Outcome[]> {
  const isRecent = ({ stage, batchHeight = 0n }: Receipt) => stage === Stage.POSTED && batchHeight > tip.settled.height;
  const due = receipts.filter((receipt) => !isRecent(receipt) && receipt.position !== undefined);
  const executions = await network.executedAt(due.map(({ position }) => position!));
  const outcomes = receipts.map((receipt) => {
    if (isRecent(receipt)) return restate(receipt, "posted", tip);
    const execution = receipt.position === undefined ? undefined : executions.get(receipt.position);
    if (execution === "missing") return restate(receipt, "unchecked", tip);
    if (execution?.id !== receipt.id) return restate(receipt, "disputed", tip);
    return describeExecution(execution, tip);
  });

  const checked: Outcome[] = [];
  for (const [i, outcome] of outcomes.entries()) {
    const isBurn = burns(outcome.kind) && outcome.state === "final";
    const { burnIndex, refundOf } = receipts[i]!;
    checked.push(isBurn ? await checkBurn(network, outcome, burnIndex) : { ...outcome, ...(refundOf && { refundOf }) });
  }
  return withPayouts(network, checked, tip);
}

function restate(receipt: Receipt, state: Activity["state"], tip: Header): Outcome {
  const { id, from, to, failure, covered, batchHeight = tip.height } = receipt;
  const amount = failure ? receipt.requested : receipt.amount;
  const order = decodeOrder(receipt.order);
  const kind = receipt.kind as Request["kind"];
  return {
    id,
    kind,
    from,
    to,
    amount,
    order,
    sale: decodeOrder(receipt.sale),
    covered,
    state,
    failure,
    batchHeight,
    depth: depthOf(batchHeight, tip),
  };
}

/** An exit signs no amount, so a burn's is read from the base chain's burn log. */
async function checkBurn(network: Network, outcome: Outcome, burnIndex: bigint | undefined): Promise<Outcome> {
  const logged = burnIndex === undefined ? undefined : await network.burnAt(burnIndex).catch(() => "missing" as const);
  if (logged === "missing") return { ...outcome, state: "unchecked" };
  if (logged?.burn !== outcome.id) return { ...outcome, state: "disputed" };
  return { ...outcome, amount: logged.amount, burnIndex };
}

async function withPayouts(network: Network, outcomes: Outcome[], tip: Header): Promise<Outcome[]> {
  const burned = outcomes.filter(({ burnIndex }) => burnIndex !== undefined);
  const heights = await network.payouts(burned.map(({ burnIndex }) => burnIndex!));
  return Promise.all(
    outcomes.map(async (outcome) => {
      const paidHeight = heights[burned.indexOf(outcome)];
      return paidHeight
        ? { ...outcome, ...(await describePayout(network, outcome, depthOf(paidHeight, tip), tip)) }
        : outcome;
    }),
  );
}

/**
 * Says whom a burn has paid, whose payout was seen at `tip` or later. A claim opens its payee's base account if there is
 * room, so with no account it has paid the sender. After a reorg that shows nothing, and this gives no news.
 */
export async function describePayout(
  network: Network,
  { from, to }: Pick<Request, "from" | "to">,
  depth: bigint,
  tip: Header,
): Promise<Pick<Activity, "state" | "depth"> | undefined> {
  if (from === to || (await network.baseAccount(to)).exists) return { state: "claimed", depth };
  return (await network.tip()).fork === tip.fork ? { state: "returned", depth } : undefined;
}
