// Follows the requests in an outbox until nothing can change them. Only the base chain can say so: gateways and
// followers give earlier news, and hints of where to look.

import { type Activity, depthOf, isDone, setbacks, type State } from "./activity";
import type { Key } from "./bytes";
import { deepestReorg, finalityDepth, type Header } from "./chain";
import { paysFor } from "./choose";
import { saysRecordsLost, unless } from "./errors";
import { fateOfOrder, isPastEveryFork } from "./fate";
import type { Receipt } from "./gen/kestrel/v1/follower_pb";
import { briefly, type Execution, type Network, type QueueEntry } from "./network";
import { endsTry, isClosed, numberOf, orderOf } from "./orders";
import type { Outbox, Outgoing } from "./outbox";
import type { PaidLog } from "./paidlog";
import { describeExecution, describePayout, isProcessed } from "./receipts";
import { replacementUnknown } from "./replaced";
import { burns, isOnBase, lifetime } from "./transactions";

/** A request that fails like this in a batch has not run, and can still be paid. No honest operator posts one. */
const notRun = ["unknown_account", "unknown_payee", "bad_signature", "overflow"];

/** What one poll has learnt about one request. */
interface Evidence {
  /** The follower's, if it says that a batch has processed the request. */
  receipt?: Receipt;
  /** Where the base chain has queued it. */
  entry?: QueueEntry;
  /** Whether a base node shows its order as closed on the rollup, by this request or not. */
  closed: boolean;
  /** Whether a base node shows that it is too late for any fork or queue entry to run it anew. */
  expired: boolean;
  /** Whether it is a withdrawal that has not run, of money that an exit takes out. */
  exited: boolean;
  /** Where a base node executed these very bytes: with effect, if it ever did. */
  execution?: Execution;
  /** The position at which they took effect, if a hint led there. */
  position?: bigint;
  /** Whether a base node had no record of a place where it may have run. */
  missing?: boolean;
}

export class Tracker {
  constructor(
    private readonly network: Network,
    private readonly key: Key,
    private readonly outbox: Outbox,
    private readonly paid: PaidLog,
    /** Takes up a request that has no verdict. */
    private readonly resend: (item: Outgoing) => void,
  ) {}

  /** Says where each request stands that she has not dismissed, newest first. */
  async follow(tip: Header, items = this.outbox.list()): Promise<Activity[]> {
    if (items.length === 0) return [];
    const evidence = await this.#gather(items, tip);
    const activity = await Promise.all(items.map((item) => this.#judge(item, evidence.get(item)!, tip)));
    return this.withPayments(
      activity.filter((_, i) => !items[i]!.dismissed),
      tip,
    );
  }

  /** Closed does not mean paid. So for each request whose fate is unknown, looks for the payment that has its order. */
  withPayments(activity: Activity[], tip: Header): Promise<Activity[]> {
    return Promise.all(activity.map((item) => this.#withPayment(item, tip)));
  }

  async #withPayment(item: Activity, tip: Header): Promise<Activity> {
    const { id, kind, to, order, state } = item;
    if (state !== "unknown" || order === undefined || this.outbox.get(id)?.cancelled) return item;
    const fate = await fateOfOrder(this.network, { payer: this.key, order, onBase: isOnBase(kind), payee: to }, tip);
    // She would pay again if she were told that it is unpaid, so a follower's word for that is not passed on.
    if (fate.is !== "paid" || fate.payment.id === id) return item;
    const { payment } = fate;
    const news =
      paysFor(payment, item) && payment.state !== "returned"
        ? ({ state: "repeat", failure: undefined, paid: payment.amount } as const)
        : ({ state: "declined", failure: "order_taken" } as const);
    const stored = this.outbox.get(id);
    if (!stored || !payment.proved) return { ...item, ...news };
    return summarize(this.outbox.update(stored, { ...news, closed: true, cancelled: true }));
  }

  /** Asks the follower for hints, and the base chain for facts. It needs no answer from the follower. */
  async #gather(items: Outgoing[], tip: Header): Promise<Map<Outgoing, Evidence>> {
    const ids = items.map(({ id }) => id);
    const [status, nonces, entries, exit] = await Promise.all([
      this.network.services.follower.getStatus({ ids }, briefly).catch(() => undefined),
      this.network.nonceWindow(this.key),
      Promise.all(items.map(async ({ id, forced }) => (forced ? this.network.queueEntry(id) : undefined))),
      items.some(isOpenWithdrawal) ? this.network.exitStatus(this.key) : undefined,
    ]);

    const evidence = new Map<Outgoing, Evidence>();
    const positions = new Map<Outgoing, bigint[]>();
    for (const [i, item] of items.entries()) {
      const said = status?.receipts[i];
      const receipt = said && isProcessed(said) ? said : undefined;
      const closed = item.kind !== "deposit" && isClosed(nonces, orderOf(item.nonce));
      const expired = item.expiry < nonces.clock || (isOnBase(item.kind) && isPastEveryFork(item.expiry, tip));
      const exited = !closed && isOvertakenByExit(item, exit?.exitHeight ?? 0n, nonces.clock);
      evidence.set(item, { receipt, entry: entries[i], closed, expired, exited });
      // Until its order is closed, all that a base node could have found is a failure.
      const hints = closed || receipt?.failure ? [item.position, receipt?.position] : [];
      positions.set(
        item,
        hints.filter((position) => position !== undefined),
      );
    }

    const processed = entries.filter((entry) => entry !== undefined && entry.height <= tip.clock);
    const [atPosition, inQueue] = await Promise.all([
      this.network.executedAt([...positions.values()].flat()),
      this.network.executedFromQueue(processed.map((entry) => entry!.index)),
    ]);
    for (const [item, known] of evidence) {
      const found = positions.get(item)!.map((position) => atPosition.get(position));
      const queued = known.entry && inQueue.get(known.entry.index);
      const own = (execution: typeof queued) =>
        execution !== "missing" && execution?.id === item.id ? execution : undefined;
      const success = [queued, ...found].map(own).find((execution) => execution && !execution.failure);
      known.position = positions.get(item)!.find((_, i) => own(found[i]) && !own(found[i])!.failure);
      known.missing = [queued, ...found].includes("missing");
      // A failure at the operator does not decide a request that has since been forced.
      known.execution =
        success ?? (item.forced ? own(queued) : found.map(own).find((run) => run && !notRun.includes(run.failure!)));
      // The window was read first, and may be a block older than this.
      if (known.execution?.failure === "nonce_used") known.closed = true;
    }
    return evidence;
  }

  /** Ends a request that has expired with no effect shown. It stays listed, since this poll may be the first in days. */
  #expire(item: Outgoing, closed: boolean): Activity {
    if (item.cancelled) return summarize(item);
    const end = closed
      ? ({ state: "unknown", failure: undefined } as const)
      : ({ state: "failed", failure: "expired" } as const);
    return summarize(this.outbox.update(item, { ...end, cancelled: true, replaceable: false }));
  }

  /** Goes by the best evidence there is: a base node's, then the follower's, then the operator's. */
  async #judge(item: Outgoing, evidence: Evidence, tip: Header): Promise<Activity> {
    const { execution, receipt, entry, closed, expired, exited, missing } = evidence;
    if (closed) item = this.outbox.update(item, { closed });
    if (execution && !execution.failure) return this.#followExecution(item, execution, tip, evidence.position);
    if (closed && item.dismissed) this.outbox.remove(item.id);

    const waitsInQueue = entry !== undefined && !execution && !missing && !closed;
    const saidToHavePaid = receipt !== undefined && !receipt.failure;
    if (expired && !waitsInQueue) {
      const isUnchecked = item.kind === "deposit" ? entry !== undefined : closed && saidToHavePaid && missing;
      if (item.dismissed || isUnchecked) this.outbox.remove(item.id);
      if (!isUnchecked) return this.#expire(item, closed);
    }
    if (item.cancelled) return summarize(item);

    const depth = depthOf(receipt?.batchHeight ?? tip.height, tip);
    const posted: Activity = { ...summarize(item), state: "posted", failure: undefined, depth };
    // The same bytes can fail in one place and take effect in another, so a failure counts only with the order open.
    if (execution && !closed) {
      const failed = this.#news(item, { state: "failed", failure: execution.failure });
      if (endsTry(item.nonce, execution.failure)) return summarize(failed);
      const ranAgain = saidToHavePaid && depth < deepestReorg;
      return ranAgain ? posted : this.#unlessConfirmed(summarize(failed));
    }

    // Sent again, it would take her next top-up.
    if (exited && !saidToHavePaid) item = this.#news(item, { state: "exited", replaceable: true });

    // These go on whatever the follower says, or a false receipt could keep a request from ever arriving.
    if (item.state === "sending" && !closed && !item.paused) this.resend(item);
    const queued = item.forced && !closed ? await this.#followQueue(item, entry, tip) : undefined;
    if (saidToHavePaid && depth < finalityDepth && queued?.state !== "queued") return posted;

    const activity = queued ?? (await this.#followOperator(item, closed));
    if (saidToHavePaid && missing) return { ...activity, state: "unchecked", failure: undefined };
    if (closed) return { ...activity, state: "unknown", failure: undefined };
    if (activity.state === "ticket" && receipt?.failure && receipt.failure !== "expired")
      return { ...activity, state: "declined", failure: receipt.failure };
    if (saidToHavePaid && activity.state === "confirmed") return this.#dispute(item, activity);
    return activity.state === "reverted" ? this.#unlessConfirmed(activity) : activity;
  }

  /** She is told not to rely on it, and so may pay again. Its state is not stored, since it rests on a follower's word. */
  #dispute(item: Outgoing, activity: Activity): Activity {
    const now = this.outbox.get(item.id);
    if (now?.attempt === item.attempt && !now.replaceable) this.outbox.update(now, { replaceable: true });
    return { ...activity, state: "disputed" };
  }

  /**
   * Whoever has seen a request can take it to the operator, before or after a run that came to nothing, and a base node
   * shows that only 40 blocks later. Its order stays unpaid for a repeat, since this word may be a lie.
   */
  async #unlessConfirmed(setback: Activity): Promise<Activity> {
    if (setback.kind === "deposit") return setback;
    const { gateway } = this.network.services;
    const answer = await gateway.getConfirmation({ id: setback.id }, briefly).catch(() => undefined);
    return answer && !answer.dropped ? { ...setback, state: "confirmed", failure: undefined } : setback;
  }

  /** Follows a request that took effect, until it is final and, if it is a burn, paid for good. */
  async #followExecution(item: Outgoing, execution: Execution, tip: Header, position?: bigint): Promise<Activity> {
    let activity: Activity = { ...describeExecution(execution, tip), timeMs: item.timeMs };
    if (activity.state === "final" && burns(item.kind)) {
      activity = { ...activity, ...(await this.#followBurn(item, execution)) };
    }
    const settled = isDone(activity) && (!burns(item.kind) || activity.depth >= deepestReorg);
    if (item.bill && position !== undefined) this.paid.add(numberOf(orderOf(item.nonce)), position);
    if (settled) this.outbox.remove(item.id);
    return activity;
  }

  /** Looks through one more page of the recipient's final burns. All are listed until they are paid for good. */
  async #followBurn(item: Outgoing, execution: Execution): Promise<Partial<Activity>> {
    const { tip, burns, next } = await this.network.burnsFor(item.to, item.burnsFrom);
    const listed = burns.find(({ claim }) => claim.burn === item.id);
    const burnsFrom = listed?.claim.proof.index ?? next;
    if (burnsFrom === undefined) {
      const covered = execution.batchHeight <= tip.settled.height;
      return covered ? { ...(await describePayout(this.network, item, deepestReorg, tip)) } : {};
    }
    if (burnsFrom !== item.burnsFrom) this.outbox.update(item, { burnsFrom });
    if (!listed) return {};
    const burn = { burnIndex: burnsFrom, amount: listed.claim.amount };
    if (!listed.paidHeight) return burn;
    return { ...burn, ...(await describePayout(this.network, item, depthOf(listed.paidHeight, tip), tip)) };
  }

  async #followQueue(item: Outgoing, entry: QueueEntry | undefined, tip: Header): Promise<Activity> {
    const reverted = { state: "reverted", orphaned: true } as const;
    if (!entry) return summarize(item.state === "queued" ? this.#news(item, reverted) : item);
    await this.network.fallBack(entry.height, tip);
    const queued = summarize(this.#news(item, { state: "queued" }));
    if (entry.height <= tip.clock) return { ...queued, state: "processed" };
    return { ...queued, depth: depthOf(entry.height, tip) };
  }

  async #followOperator(item: Outgoing, closed: boolean): Promise<Activity> {
    const waits = item.paused || item.failure === replacementUnknown; // so no sending will bring its answer
    if (!["confirmed", "dropped", "ticket"].includes(item.state) && !closed && !waits) return summarize(item);
    return summarize((await this.#askOperator(item, closed)) ?? item);
  }

  /** Records what the operator now says of a request. Gives undefined if it is silent. */
  async #askOperator(item: Outgoing, closed: boolean): Promise<Outgoing | undefined> {
    const question = this.network.services.gateway.getConfirmation({ id: item.id }, briefly);
    const answer = await unless("not_found", question).catch((error) =>
      saysRecordsLost(error) ? undefined : ("silence" as const),
    );
    if (answer === "silence") return undefined;
    if (answer?.dropped) return this.#news(item, { state: "dropped", failure: answer.dropped });
    if (answer) return this.#news(item, { state: "confirmed", position: answer.position });
    if (item.state !== "confirmed" || closed) return item;
    if (item.ticket) return this.#news(item, { state: "ticket" }); // only a gate knows whether she rode
    // The operator has lost a confirmation (P7), and the payee was told that it holds.
    return this.#news(item, { state: "sending", resent: true, paused: false });
  }

  /** Records what was learnt about an item, unless it has been sent again while the question was out. */
  #news(item: Outgoing, news: Partial<Outgoing> & { state: State }): Outgoing {
    const { state, failure, position = item.position } = news;
    if (state === item.state && failure === item.failure && position === item.position) return item;
    const now = this.outbox.get(item.id) ?? item;
    if (now.state !== item.state || now.attempt !== item.attempt) return now;
    const replaceable = item.replaceable || setbacks.includes(state);
    return this.outbox.update(now, { replaceable, ...news, failure });
  }
}

function isOpenWithdrawal({ kind, from, to, forced, state }: Outgoing): boolean {
  return kind === "burn" && from === to && (state === "sending" || (state === "confirmed" && !forced));
}

/** One that is confirmed runs before the exit, unless its batch is lost. That shows once a base node has run the exit. */
function isOvertakenByExit(item: Outgoing, exitHeight: bigint, executedClock: bigint): boolean {
  if (exitHeight === 0n || item.deadline !== undefined || !isOpenWithdrawal(item)) return false;
  const signedAt = item.signedAt ?? item.expiry - lifetime;
  return signedAt < exitHeight + finalityDepth && (item.state === "sending" || exitHeight <= executedClock);
}

export function summarize(item: Outgoing): Activity {
  const { id, kind, from, to, amount, nonce, state, failure, forced, ticket, paid, timeMs } = item;
  const over = item.closed || item.cancelled;
  return {
    id,
    kind,
    from,
    to,
    amount,
    order: orderOf(nonce),
    state,
    failure,
    forced,
    ticket,
    paid,
    over,
    ...(item.overtaken && { overtaken: true }),
    ...(item.paused && state === "sending" && { paused: true }),
    timeMs,
    depth: 0n,
  };
}
