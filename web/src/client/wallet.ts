// Pays, tops up and withdraws for one key.
//
// A request is stored before it is sent, and from then on only those bytes are ever sent for it. So a lost
// answer or a closed page cannot charge anyone twice. It stays in the outbox until nothing can change it, and
// only the base chain can say so: gateways and followers give earlier news, and hints of where to look.

import { type Activity, depthOf, type State } from "./activity";
import { reviewTurnedAway } from "./basenonces";
import { fromHex, type Hash, type Key, randomU64, toHex } from "./bytes";
import { deepestReorg, finalityDepth, type Header } from "./chain";
import { areBorneOut, askForFailures, checkFailures, type Hint } from "./elsewhere";
import { classOf, codeOf, KestrelError, saysRecordsLost, unless } from "./errors";
import type { Receipt } from "./gen/kestrel/v1/follower_pb";
import type { Signer } from "./keys";
import { rearmAfter, stopAt, stopAtLate, stopperOf } from "./missed";
import { briefly, type Execution, type Network, type QueueEntry } from "./network";
import {
  checkNoTwins,
  chooseBaseNonce,
  chooseNonce,
  isAlike,
  isUsed,
  type NonceWindow,
  type Purpose,
  repeatedBy,
  samePurpose,
  unreplaced,
} from "./nonces";
import { Outbox, type Outgoing, type Sender } from "./outbox";
import { describeExecution, isProcessed } from "./receipts";
import { sleep } from "./rpc";
import type { Store } from "./store";
import { burns, idOf, lifetime, type Request, signRequest } from "./transactions";

const maxOutbox = 256;
/** Every open wallet asks for this many burns at every poll, and a relay charges by the size of the page. */
const burnsAtOnce = 8;
/** How many of the newest confirmations to a payee are asked about again before she pays him once more. */
const confirmationsChecked = 32;
/** A sequencer's failover is over well within these pauses between tries. */
const retryPausesMs = [200, 500, 1000];
/** The states that tell a rider that a request did not go through. */
const setbacks: State[] = ["unsent", "declined", "dropped", "reverted", "failed"];

/** What one poll has learnt about one request. */
interface Evidence {
  /** The follower's, if it says that a batch has processed the request. */
  receipt?: Receipt;
  /** Where the base chain has queued it. */
  entry?: QueueEntry;
  /** Whether a base node shows its nonce as used on the rollup, by this request or another. */
  nonceUsed: boolean;
  /** Whether a base node shows that it is too late for it to be sent. */
  expired: boolean;
  /** Where a base node executed these very bytes: with effect, if it ever did. */
  execution?: Execution;
  /** What a base node found when it executed its entry. */
  queueRun?: Execution | "missing";
  /** Whether a base node had no record of a place where it may have run. */
  missing?: boolean;
  /** Whether its nonce was used elsewhere than where the operator confirmed it. */
  elsewhere?: boolean;
}

export class Wallet {
  readonly #outbox: Outbox;
  readonly #sending = new Set<Hash>();
  #collectFrom = 0n;
  /** The tip when a follower's word alone began to hold up payments, and the requests that it named then. */
  #held?: { since: bigint; ids: Hash[] };
  /** The newest base height that it has heard of. It shows an operator that has lost records that a request is no late copy. */
  #height = 0n;

  constructor(
    private readonly network: Network,
    private readonly signer: Signer,
    store: Store,
  ) {
    this.#outbox = new Outbox(store, `kestrel.outbox.${network.params.chain}.${signer.key}.`);
  }

  // These three throw only if nothing was sent. Otherwise the answer says how far the request got.

  pay(to: Key, amount: bigint, sender?: Sender): Promise<Activity> {
    return this.#order("pay", to, amount, sender);
  }

  /** Moves money from the key's base account to a rollup account, which takes 64 blocks and costs the fees. */
  topUp(amount: bigint, to = this.signer.key, sender?: Sender): Promise<Activity> {
    return this.#order("deposit", to, amount, sender);
  }

  /** Burns money, which `collect` claims for a base account once the burn is final. */
  withdraw(amount: bigint, to = this.signer.key, sender?: Sender): Promise<Activity> {
    return this.#order("burn", to, amount, sender);
  }

  /** Sends the same bytes again: if `forced`, through the base chain, where the operator cannot ignore them. */
  async sendAgain(id: Hash, forced = false): Promise<Activity> {
    const item = this.#outbox.get(id);
    if (!item) throw new KestrelError("not_in_outbox", "another tab has finished with this request");
    this.checkRivals(id, forced);
    const inDoubt = item.state === "sending";
    const attempt = inDoubt ? { resent: true } : { attempt: randomU64(), tries: 0n, resent: false };
    const renewed = { state: "sending", failure: undefined, replaceable: false, maybeRepeated: false } as const;
    this.#outbox.update(item, { letsBy: undefined });
    return this.#send(this.#outbox.update(item, { ...attempt, ...renewed, forced: item.forced || forced }));
  }

  /** Throws if `sendAgain` would set a request against another with its nonce, of which she expects better. */
  checkRivals(id: Hash, forced: boolean): void {
    const item = this.#outbox.get(id);
    if (!item || item.kind === "deposit") return; // the base chain refuses the second of two at once
    const rivals = this.#holdersOf(item.nonce).filter((rival) => rival.id !== id);
    // Of two that are both in doubt, she must be able to force one.
    const isAhead = (rival: Outgoing) =>
      isBoundForQueue(rival) || (rival.state === "sending" && item.state !== "sending");
    checkNotHeld(item, rivals.filter(isAhead));
    // No operator is asked, so none can refuse it. But a false confirmation must not keep her from forcing.
    const confirmed = rivals.find(({ state, replaceable }) => state === "confirmed" && !replaceable);
    if (!confirmed || !(forced || item.forced) || item.contested === confirmed.id) return;
    this.#outbox.update(item, { contested: confirmed.id });
    const code = isAlike(confirmed, item) ? "repeat_confirmed" : "nonce_confirmed";
    throw new KestrelError(code, "a confirmed request has this nonce");
  }

  /** The requests that have a nonce of the rollup account, and may still run. */
  #holdersOf(nonce: bigint): Outgoing[] {
    return this.#outbox.list().filter((item) => item.kind !== "deposit" && item.nonce === nonce && !item.cancelled);
  }

  /** Whether a request is still in the outbox. */
  isUnderWay(id: Hash): boolean {
    return this.#outbox.get(id) !== undefined;
  }

  /** Stops listing a request. If it takes effect after all, it shows in the account's history. */
  forget(id: Hash): void {
    const item = this.#outbox.get(id);
    if (!item) return;
    if (!item.replaceable) return this.#outbox.remove(id);
    // Only its own ID can show that a deposit was charged after all.
    if (item.kind === "deposit") return void this.#outbox.update(item, { dismissed: true });
    // Of the tries at one payment, the one that expires last is enough to remember, so they cannot fill the outbox.
    const dismissed = this.#outbox.list().filter((other) => other.dismissed);
    const twins = dismissed.filter((other) => other.nonce === item.nonce && samePurpose(other, item));
    if (twins.some((twin) => twin.id !== id && twin.expiry >= item.expiry)) return this.#outbox.remove(id);
    this.#outbox.update(item, { dismissed: true });
    for (const twin of twins.filter((twin) => twin.id !== id)) this.#outbox.remove(twin.id);
  }

  /** Says where each request in the outbox stands, newest first, and sends whatever they need next. */
  async tend(tip: Header): Promise<Activity[]> {
    this.#height = tip.height;
    await this.#reviewDeposits(tip);
    const items = this.#outbox.list();
    if (items.length === 0) return [];
    const evidence = await this.#gather(items, tip);
    const winners = items.filter((item) => item.kind !== "deposit" && tookEffect(evidence.get(item)!));
    const activity = await Promise.all(
      items.map((item) => {
        const winner = item.kind === "deposit" ? undefined : winners.find(({ nonce }) => nonce === item.nonce);
        if (winner && winner !== item) return this.#cancel(item);
        return this.#tend(item, evidence.get(item)!, tip);
      }),
    );
    return activity.filter((_, i) => !items[i]!.dismissed);
  }

  /**
   * Claims those of the listed burns that are final, and the next few of all that pay this key, which a base node
   * knows whatever is listed. Call it again and again.
   */
  async collect(activity: Activity[]): Promise<void> {
    for (const { to, state, burnIndex } of activity) {
      if (state === "final" && burnIndex !== undefined) await this.network.claim(to, burnIndex);
    }
    const { next = 0n } = await this.network.claimPage(this.signer.key, this.#collectFrom, burnsAtOnce);
    this.#collectFrom = next;
  }

  async #order(kind: Request["kind"], to: Key, amount: bigint, sender?: Sender): Promise<Activity> {
    const unlock = await this.#outbox.lock();
    try {
      return await this.#send(await this.#sign(kind, to, amount, sender));
    } finally {
      unlock();
    }
  }

  /** Signs a request and stores it. From the choice of its nonce to the storing, nothing else runs. */
  async #sign(kind: Request["kind"], to: Key, amount: bigint, sender?: Sender): Promise<Outgoing> {
    const { key } = this.signer;
    const onBase = kind === "deposit";
    const wanted = { kind, to, amount };
    const [tip, { reported, operatorAway }, { nonces, unchecked, unanswered }, hints] = await Promise.all([
      this.network.tip(),
      this.#reportedNonce(onBase),
      onBase ? { nonces: undefined, unchecked: [], unanswered: [] } : this.#judgeConfirmed(wanted),
      onBase ? [] : askForFailures(this.network, key, wanted),
    ]);
    if (nonces) await this.#adoptForced(wanted, hints, nonces, tip);
    if (nonces) await this.#releaseRepeated(wanted, nonces, tip);
    if (nonces) await this.#judgeExecuted(wanted, nonces);
    await (onBase ? this.#judgeDeposits(wanted) : this.#judgeForced(wanted, tip));
    const charged = onBase ? await this.#reviewDeposits(tip) : [];
    sender?.checkStillWanted();
    this.#guardMissed(wanted, sender);
    this.#makeRoom(tip);
    const all = this.#outbox.list();
    if (all.length >= maxOutbox) throw new KestrelError("busy", "too many requests are not yet final");
    const items = all.filter((item) => (item.kind === "deposit") === onBase);
    const repeated = repeatedBy(wanted, items);
    if (nonces) {
      const lostNonce = [...repeated, ...unreplaced(items)].filter(({ nonce }) => isUsed(nonces, nonce));
      this.#warnOfLateCharges(wanted, [...lostNonce, ...repeated.filter(({ state }) => state === "queued")], sender);
    } else {
      this.#warnOfLateCharges(
        wanted,
        repeated.filter(({ id }) => charged.includes(id)),
        sender,
      );
    }
    this.#guardUnanswered(wanted, unanswered, sender);
    // One that is back in the queue is on its way again, and no other order may take its place.
    // Nor may one to another payee take the place of what an outage has kept back: she may have to force both.
    const keepsNonce = (item: Outgoing) =>
      item.state === "queued" || (item.state === "unsent" && operatorAway && !isAlike(item, wanted));
    const signed = items.map((item) => {
      const isKept = nonces ? keepsNonce(item) : charged.includes(item.id);
      return isKept ? { ...item, replaceable: false } : item;
    });
    const mayRun = signed.filter((item) => !nonces || !isUsed(nonces, item.nonce));
    if (onBase || to !== key) checkNoTwins(wanted, mayRun); // nothing is to hold up a withdrawal to herself
    const nonce = nonces ? chooseNonce(wanted, signed, nonces, reported) : chooseBaseNonce(wanted, signed, reported);
    // The operator refuses a repeat only if its rival has run. It would confirm this one, and the queue's would fail.
    if (nonces) checkNotHeld(wanted, this.#holdersOf(nonce).filter(isBoundForQueue));

    const request = { kind, from: key, to, amount, nonce, expiry: tip.height + lifetime };
    const encoded = signRequest(this.network.params.chain, this.signer, request);
    const item: Outgoing = {
      ...request,
      id: idOf(encoded),
      encoded: toHex(encoded),
      timeMs: Date.now(),
      forced: onBase,
      attempt: randomU64(),
      tries: 0n,
      state: "sending",
      burnsFrom: tip.settled.burns,
      fork: tip.fork,
    };
    // The operator confirms paid bytes as often as it is sent them, so a second purchase would pass for paid.
    const same = this.#outbox.get(item.id);
    if (same && !setbacks.includes(same.state))
      throw new KestrelError("must_wait", "these bytes are an earlier order's");
    sender?.willSend(item.id);
    for (const earlier of unchecked) this.#outbox.update(earlier, { maybeRepeated: true });
    const isOwnWithdrawal = kind === "burn" && to === key;
    if (!isOwnWithdrawal) for (const [earlier, news] of rearmAfter(wanted, items)) this.#outbox.update(earlier, news);
    this.#outbox.add(item);
    return item;
  }

  async #reportedNonce(onBase: boolean): Promise<{ reported: bigint; operatorAway?: boolean }> {
    const { key } = this.signer;
    if (onBase) return { reported: (await this.network.baseAccount(key)).nextNonce };
    const { gateway, follower } = this.network.services;
    const confirmed = await gateway.getConfirmedAccount({ key }, briefly).catch(() => undefined);
    if (confirmed) return { reported: confirmed.nextNonce };
    const account = await follower.getAccount({ key }, briefly).catch(() => undefined);
    return { reported: account?.posted?.nextNonce ?? 0n, operatorAway: true };
  }

  /** Asks again about the confirmations that `wanted` may repeat: her payee may know of a loss that no poll has shown. */
  async #judgeConfirmed(
    wanted: Purpose,
  ): Promise<{ nonces: NonceWindow; unchecked: Outgoing[]; unanswered: Outgoing[] }> {
    const nonces = await this.network.nonceWindow(this.signer.key);
    const confirmed = this.#outbox
      .list()
      .filter((item) => isAlike(item, wanted) && item.state === "confirmed" && !isUsed(nonces, item.nonce));
    const asked = confirmed.slice(0, confirmationsChecked);
    const answers = await Promise.all(asked.map((item) => this.#askOperator(item, false)));
    const unchecked = confirmed.filter((_, i) => !answers[i]);
    const silent = asked.filter((item) => unchecked.includes(item));
    return { nonces, unchecked, unanswered: await this.#askAgain(wanted, silent) };
  }

  /** Rather than stop her, looks for requests in a batch, and waits out a failover. Returns those with still no word. */
  async #askAgain(wanted: Purpose, silent: Outgoing[]): Promise<Outgoing[]> {
    for (const pauseMs of retryPausesMs) {
      if (!stopperOf(wanted.amount, silent.filter(isDoubtful))) break;
      await sleep(pauseMs);
      const ids = silent.map(({ id }) => id);
      const [answers, status] = await Promise.all([
        Promise.all(silent.map((item) => this.#askOperator(item, false))),
        this.network.services.follower.getStatus({ ids }, briefly).catch(() => undefined),
      ]);
      // One that is posted at another position may have been lost and put back, so that does not count.
      const isPosted = ({ position }: Outgoing, receipt?: Receipt) =>
        receipt !== undefined && isProcessed(receipt) && !receipt.failure && receipt.position === position;
      silent = silent.filter((item, i) => !answers[i] && !isPosted(item, status?.receipts[i]));
    }
    return silent;
  }

  /** Checks that the confirmations that `wanted` may repeat, and whose nonce is used, ran where the operator said. */
  async #judgeExecuted(wanted: Purpose, nonces: NonceWindow): Promise<void> {
    const used = this.#outbox
      .list()
      .filter((item) => isAlike(item, wanted) && !item.cancelled && isUsed(nonces, item.nonce));
    // A greater one that was turned away may have used the nonce instead, and has a stop of its own.
    const isOutbid = (item: Outgoing) => used.some(({ nonce, amount }) => nonce === item.nonce && amount > item.amount);
    const items = used.filter((item) => isReliedOn(item) && !item.moved && !isOutbid(item));
    const executions = await this.network.executedAt(items.flatMap(({ position }) => position ?? []));
    for (const item of items.filter((item) => ranElsewhere(item, executions))) this.#noteMoved(item);
  }

  /**
   * A confirmed request that is found at another position may have been lost, and put back by somebody else.
   * That marks it only once, or an operator that kept moving it could keep her from signing what she wants to force.
   */
  #noteMoved(item: Outgoing): Outgoing {
    const now = this.#outbox.get(item.id) ?? item;
    if (now.moved || now.position !== item.position || !isReliedOn(now)) return now;
    return this.#outbox.update(now, { moved: true, missed: true, lets: undefined });
  }

  /** A confirmation that the operator is silent about may be lost, and its bytes stay valid. So each stops one order. */
  #guardUnanswered(wanted: Purpose, unanswered: Outgoing[], sender?: Sender): void {
    const doubtful = unanswered.flatMap(({ id }) => this.#outbox.get(id) ?? []).filter(isDoubtful);
    const stopper = stopperOf(wanted.amount, doubtful);
    if (!stopper) return;
    if (sender?.isWatching() ?? true) {
      for (const item of doubtful)
        this.#outbox.update(item, item === stopper ? { doubted: true } : { lets: wanted.amount });
    }
    throw new KestrelError("check_unanswered", "the operator is silent about an earlier payment to this payee");
  }

  /** Likewise looks for the deposits that `wanted` may repeat. */
  async #judgeDeposits(wanted: Purpose): Promise<void> {
    const queued = this.#outbox.list().filter((item) => isAlike(item, wanted) && item.state === "queued");
    const entries = await Promise.all(queued.map(({ id }) => this.network.queueEntry(id)));
    for (const item of queued.filter((_, i) => !entries[i])) this.#news(item, { state: "reverted" });
  }

  /** A request that the operator lost gives its nonce to a repeat. If it is back, it stops that once instead. */
  #guardMissed(wanted: Purpose, sender?: Sender): void {
    const missed = this.#outbox.list().filter((item) => isAlike(item, wanted) && item.missed && !item.cancelled);
    const back = missed.filter(({ state }) => state === "confirmed" || state === "queued");
    const stop = stopAt(wanted.amount, back);
    if (sender?.isWatching() ?? true) for (const [item, news] of stop) this.#outbox.update(item, news);
    if (stop.length > 0) throw new KestrelError("check_resent", "a request that the operator lost has been sent again");
    const gone = missed.filter((item) => !back.includes(item));
    for (const item of gone) this.#outbox.update(item, { missed: false, replaceable: true });
  }

  /** What has expired is kept only to be seen, and so must not keep her from paying. */
  #makeRoom(tip: Header): void {
    const all = this.#outbox.list();
    const ended = all.filter(({ cancelled, expiry }) => cancelled && expiry < tip.height).reverse();
    for (const { id } of ended.slice(0, Math.max(0, all.length + 1 - maxOutbox))) this.#outbox.remove(id);
  }

  /** Puts in the outbox the failed forced requests of the key's other devices, if `wanted` may repeat them. */
  async #adoptForced(wanted: Purpose, hints: Hint[], nonces: NonceWindow, tip: Header): Promise<void> {
    const unknown = hints.filter(({ id }) => !this.#outbox.get(id));
    const { failures, unjudged } = await checkFailures(this.network, unknown, nonces, tip);
    for (const { id, request, encoded, failure } of failures) {
      if (request.from !== this.signer.key || !isAlike(request, wanted) || this.#outbox.get(id)) continue;
      const sent = { timeMs: Date.now(), forced: true, attempt: randomU64(), tries: 0n, burnsFrom: 0n };
      this.#outbox.add({
        ...request,
        ...sent,
        id,
        encoded: toHex(encoded),
        state: "failed",
        failure,
        replaceable: true,
      });
    }
    // A true word is borne out sooner than this. A follower that keeps naming others' requests must not stop her for ever.
    if (unjudged.length === 0) return void (this.#held = undefined);
    if (!this.#held || (await areBorneOut(this.network, this.#held.ids, this.signer.key))) {
      this.#held = { since: tip.height, ids: unjudged };
    }
    if (tip.height < this.#held.since + finalityDepth) {
      throw new KestrelError("must_wait", "another device's forced request to the same payee is said to have failed");
    }
  }

  /** Ends the requests that `wanted` repeats, if a base node shows that a different one has used their nonce. */
  async #releaseRepeated(wanted: Purpose, nonces: NonceWindow, tip: Header): Promise<void> {
    const used = this.#outbox.list().filter(({ kind, nonce }) => kind !== "deposit" && isUsed(nonces, nonce));
    const late = repeatedBy(wanted, used);
    const rivals = used.filter((rival) => late.some((item) => item !== rival && item.nonce === rival.nonce));
    if (rivals.length === 0) return;
    const evidence = await this.#gather(rivals, tip);
    const winners = rivals.filter((rival) => tookEffect(evidence.get(rival)!));
    const hasLost = (item: Outgoing) => winners.some((winner) => winner !== item && winner.nonce === item.nonce);
    for (const item of late.filter(hasLost)) this.#cancel(item);
  }

  /**
   * Finds out how the forced requests that `wanted` may repeat, or whose nonce it may need, have run. Her payee may have
   * told her of a failure that no poll has shown, and their bytes are public. It throws if one that it may repeat may
   * have run, on any fork, and no base node has executed that run: journal/bugs/N92-*.md.
   */
  async #judgeForced(wanted: Purpose, tip: Header): Promise<void> {
    const items = this.#outbox.list().filter(({ kind }) => kind !== "deposit");
    const needed = repeatedBy(wanted, items).map(({ nonce }) => nonce);
    const queued = items.filter(
      (item) => item.state === "queued" && (isAlike(item, wanted) || needed.includes(item.nonce)),
    );
    if (queued.length === 0) return;
    for (const [item, evidence] of await this.#gather(queued, tip)) {
      const { entry, queueRun, nonceUsed } = evidence;
      if (queueRun) {
        this.#noteQueueRun(item, evidence);
      } else if (nonceUsed) {
        continue; // that was before the queue came to it
      } else if (!entry) {
        this.#news(item, { state: "reverted" });
      } else if (isAlike(item, wanted) && (await this.network.mayHaveRun(entry, tip))) {
        throw new KestrelError("must_wait", "a forced request to the same payee may have run, and failed");
      }
    }
  }

  /** A forced request was turned away unless its run from the queue is shown to have succeeded, whatever has run it since. */
  #noteQueueRun(item: Outgoing, { queueRun }: Evidence): Outgoing {
    if (!queueRun || item.state !== "queued" || item.kind === "deposit") return item;
    if (queueRun === "missing") return this.#news(item, { state: "failed" });
    return queueRun.failure ? this.#news(item, { state: "failed", failure: queueRun.failure }) : item;
  }

  /** Ends the deposits that were turned away and can never be charged. Returns those that have been after all. */
  async #reviewDeposits(tip: Header): Promise<Hash[]> {
    const deposits = this.#outbox.list().filter(({ kind }) => kind === "deposit");
    const reviews = await reviewTurnedAway(this.network, this.signer.key, deposits, tip);
    for (const { item, fate, nonceSeenUsed } of reviews) {
      if (fate === "void") this.#cancel(item);
      else if (nonceSeenUsed !== item.nonceSeenUsed) this.#outbox.update(item, { nonceSeenUsed });
    }
    return reviews.filter(({ fate }) => fate === "charged").map(({ item }) => item.id);
  }

  /** Throws, until she has seen it, if there are requests that were turned away, and that a new one could no longer cancel. */
  #warnOfLateCharges(wanted: Purpose, late: Outgoing[], sender?: Sender): void {
    const stop = stopAtLate(wanted, late);
    if (stop.length === 0) return;
    const isSeen = sender?.isWatching() ?? true;
    for (const [item, news] of stop) this.#outbox.update(item, { ...(isSeen ? news : {}), dismissed: false });
    throw new KestrelError("check_declined", "a request that was turned away may have been charged after all");
  }

  /** Tries a few times, and never throws. A request is called unsent only if no try, by any tab, can have arrived. */
  async #send(item: Outgoing): Promise<Activity> {
    this.#sending.add(item.id);
    const isDurable = await this.#outbox.flush();
    if (!isDurable) {
      this.#sending.delete(item.id);
      return summarize(this.#recordAnswer(item, { state: "unsent", failure: "storage_failed" }));
    }
    let answer: Partial<Outgoing> = { state: "unsent" };
    for (const pauseMs of [0, ...retryPausesMs]) {
      await sleep(pauseMs);
      item = this.#outbox.get(item.id) ?? item;
      if (item.forced) item = this.#outbox.update(item, { tries: item.tries + 1n });
      try {
        answer = await this.#deliver(item);
        break;
      } catch (error) {
        if (classOf(error) === "unknown") answer = { state: "sending" };
        if (classOf(error) !== "refused") continue;
        answer = { state: "declined", failure: codeOf(error) };
        break;
      }
    }
    this.#sending.delete(item.id);
    return summarize(this.#recordAnswer(item, answer));
  }

  async #deliver({ encoded, forced, attempt, tries }: Outgoing): Promise<Partial<Outgoing>> {
    const request = fromHex(encoded);
    if (forced) {
      await this.network.submit(request, { series: attempt, try: tries - 1n });
      return { state: "queued", failure: undefined };
    }
    const { position } = await this.network.services.gateway.pay({ request, attempt, height: this.#height }, briefly);
    return { state: "confirmed", failure: undefined, position };
  }

  /** Weighs this tab's answer against what other tabs have heard meanwhile. Good news wins. */
  #recordAnswer(sent: Outgoing, answer: Partial<Outgoing>): Outgoing {
    const item = this.#outbox.get(sent.id) ?? sent;
    if (answer.state === "confirmed" || answer.state === "queued") return this.#outbox.update(item, answer);
    if (item.state !== "sending" || item.attempt !== sent.attempt) return item;
    if (answer.state === "sending" || (answer.state === "unsent" && item.resent)) return item;
    // The base chain also says this of a request that took effect at the operator, whatever that answered.
    const maybeItself = item.forced && item.kind !== "deposit" && answer.failure === "nonce_used";
    const setback: Partial<Outgoing> = maybeItself ? { state: "unknown" } : answer;
    return this.#outbox.update(item, { ...setback, replaceable: true });
  }

  /** Asks the follower for hints, and the base chain for facts. It needs no answer from the follower. */
  async #gather(items: Outgoing[], tip: Header): Promise<Map<Outgoing, Evidence>> {
    const ids = items.map(({ id }) => id);
    const [status, nonces, entries] = await Promise.all([
      this.network.services.follower.getStatus({ ids }, briefly).catch(() => undefined),
      this.network.nonceWindow(this.signer.key),
      Promise.all(items.map(({ id, forced }) => (forced ? this.network.queueEntry(id) : undefined))),
    ]);

    const evidence = new Map<Outgoing, Evidence>();
    const positions = new Map<Outgoing, bigint[]>();
    for (const [i, item] of items.entries()) {
      const said = status?.receipts[i];
      const receipt = said && isProcessed(said) ? said : undefined;
      const nonceUsed = item.kind !== "deposit" && isUsed(nonces, item.nonce);
      evidence.set(item, { receipt, entry: entries[i], nonceUsed, expired: item.expiry < nonces.clock });
      // Until its nonce is used, all that a base node could have found is a failure.
      const hints = nonceUsed || receipt?.failure ? [item.position, receipt?.position] : [];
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
      known.queueRun = queued === "missing" ? queued : own(queued);
      known.missing = [queued, ...found].includes("missing");
      known.elsewhere = known.nonceUsed && ranElsewhere(item, atPosition);
      // A failure at the operator does not decide a request that has since been forced.
      known.execution = success ?? (item.forced ? own(queued) : found.map(own).find(Boolean));
      // The window was read first, and may be a block older than this.
      if (known.execution?.failure === "nonce_used") known.nonceUsed = true;
    }
    return evidence;
  }

  /** Ends a request whose nonce another has used. It stays listed only if that is news to the rider. */
  #cancel(item: Outgoing): Activity {
    if (item.replaceable) this.#outbox.remove(item.id);
    if (item.replaceable || item.cancelled) return summarize(item);
    return summarize(this.#outbox.update(item, { state: "failed", failure: "nonce_used", cancelled: true }));
  }

  /** Ends a request that has expired with no effect shown. It stays listed, since this poll may be the first in days. */
  #expire(item: Outgoing, nonceUsed: boolean): Activity {
    if (item.cancelled) return summarize(item);
    const end = nonceUsed
      ? ({ state: "unknown", failure: undefined } as const)
      : ({ state: "failed", failure: "expired" } as const);
    return summarize(this.#outbox.update(item, { ...end, cancelled: true, replaceable: false }));
  }

  /** Goes by the best evidence there is: a base node's, then the follower's, then the operator's. */
  async #tend(item: Outgoing, evidence: Evidence, tip: Header): Promise<Activity> {
    const { execution, receipt, entry, nonceUsed, expired, missing } = evidence;
    // If its payee had it charged after it failed, it must not end before she has been warned.
    if (nonceUsed && evidence.queueRun !== "missing") item = this.#noteQueueRun(item, evidence);
    if (evidence.elsewhere && tookEffect(evidence)) item = this.#noteMoved(item);
    if (execution && !execution.failure) return this.#followExecution(item, execution, tip);

    const waitsInQueue = entry !== undefined && !execution && !missing && !nonceUsed;
    const saidToHavePaid = receipt !== undefined && !receipt.failure;
    if (expired && !waitsInQueue) {
      const isUnchecked = item.kind === "deposit" ? entry !== undefined : nonceUsed && saidToHavePaid && missing;
      if (item.dismissed || isUnchecked) this.#outbox.remove(item.id);
      if (!isUnchecked) return this.#expire(item, nonceUsed);
    }
    if (item.cancelled) return summarize(item);

    const depth = depthOf(receipt?.batchHeight ?? tip.height, tip);
    const posted: Activity = { ...summarize(item), state: "posted", failure: undefined, depth };
    // The same bytes can fail in one place and take effect in another, so a failure counts only with the nonce unused.
    if (execution && !nonceUsed) {
      const failed = this.#news(item, { state: "failed", failure: execution.failure });
      const ranAgain = saidToHavePaid && depth < deepestReorg;
      return ranAgain ? posted : this.#unlessConfirmed(summarize(failed));
    }

    // These go on whatever the follower says, or a false receipt could keep a request from ever arriving.
    if (item.state === "sending" && !nonceUsed) this.#resend(item);
    const queued = item.forced && !nonceUsed ? await this.#followQueue(item, entry, tip) : undefined;
    if (saidToHavePaid && depth < finalityDepth && queued?.state !== "queued") return posted;

    const activity = queued ?? (await this.#followOperator(item, nonceUsed));
    if (saidToHavePaid && missing) return { ...activity, state: "unchecked", failure: undefined };
    if (nonceUsed) return { ...activity, state: "unknown", failure: undefined };
    if (saidToHavePaid && activity.state === "confirmed") return this.#dispute(item, activity);
    return activity.state === "reverted" ? this.#unlessConfirmed(activity) : activity;
  }

  /** She is told not to rely on it, and so may pay again. Its state is not stored, since it rests on a follower's word. */
  #dispute(item: Outgoing, activity: Activity): Activity {
    const now = this.#outbox.get(item.id);
    if (now?.attempt === item.attempt && !now.replaceable) this.#outbox.update(now, { replaceable: true });
    return { ...activity, state: "disputed" };
  }

  /**
   * Whoever has seen a request can take it to the operator, before or after a run that came to nothing, and a base node
   * shows that only 40 blocks later. The request keeps its nonce for a repeat, since this word may be a lie.
   */
  async #unlessConfirmed(setback: Activity): Promise<Activity> {
    if (setback.kind === "deposit") return setback;
    const { gateway } = this.network.services;
    const answer = await gateway.getConfirmation({ id: setback.id }, briefly).catch(() => undefined);
    return answer && !answer.dropped ? { ...setback, state: "confirmed", failure: undefined } : setback;
  }

  /** Takes up a request that is in doubt. It is not awaited, so that a silent operator holds up no news of the rest. */
  #resend(item: Outgoing): void {
    if (this.#sending.has(item.id) || this.#outbox.get(item.id)?.state !== "sending") return;
    if (!item.forced && this.#holdersOf(item.nonce).some(isBoundForQueue)) return; // it would make that one fail
    void this.#send(this.#outbox.update(item, { resent: true }));
  }

  /** Follows a request that took effect, until it is final and, if it is a burn, paid for good. */
  async #followExecution(item: Outgoing, execution: Execution, tip: Header): Promise<Activity> {
    let activity: Activity = { ...describeExecution(execution, tip), timeMs: item.timeMs };
    if (activity.state === "final" && burns(item.kind)) {
      activity = { ...activity, ...(await this.#followBurn(item, execution)) };
    }
    const { state, depth } = activity;
    const settled = burns(item.kind) ? state === "claimed" && depth >= deepestReorg : state === "final";
    // One that was turned away is kept until the rider has been warned, or it has expired.
    // One that failed in the queue is kept after that too, or it would be adopted, and warned of, again.
    const isKept =
      (item.replaceable || item.missed || (item.forced && item.state === "failed")) && item.expiry >= tip.height;
    if (settled && !isKept) this.#outbox.remove(item.id);
    return activity;
  }

  /** Looks through one more page of the recipient's final burns. All are listed until they are paid for good. */
  async #followBurn(item: Outgoing, execution: Execution): Promise<Partial<Activity>> {
    const { tip, burns, next } = await this.network.burnsFor(item.to, item.burnsFrom);
    const listed = burns.find(({ claim }) => claim.burn === item.id);
    const burnsFrom = listed?.claim.proof.index ?? next;
    if (burnsFrom === undefined) {
      const covered = execution.batchHeight <= tip.settled.height;
      return covered ? { state: "claimed", depth: deepestReorg } : {};
    }
    if (burnsFrom !== item.burnsFrom) this.#outbox.update(item, { burnsFrom });
    if (!listed) return {};
    const burn = { burnIndex: burnsFrom, amount: listed.claim.amount };
    return listed.paidHeight ? { ...burn, state: "claimed", depth: depthOf(listed.paidHeight, tip) } : burn;
  }

  async #followQueue(item: Outgoing, entry: QueueEntry | undefined, tip: Header): Promise<Activity> {
    if (!entry) return summarize(item.state === "queued" ? this.#news(item, { state: "reverted" }) : item);
    await this.network.fallBack(entry.height, tip);
    const queued = summarize(this.#news(item, { state: "queued" }));
    if (entry.height <= tip.clock) return { ...queued, state: "processed" };
    return { ...queued, depth: depthOf(entry.height, tip) };
  }

  async #followOperator(item: Outgoing, nonceUsed: boolean): Promise<Activity> {
    if (item.state !== "confirmed" && item.state !== "dropped" && !nonceUsed) return summarize(item);
    return summarize((await this.#askOperator(item, nonceUsed)) ?? item);
  }

  /** Records what the operator now says of a request. Gives undefined if it is silent. */
  async #askOperator(item: Outgoing, nonceUsed: boolean): Promise<Outgoing | undefined> {
    const question = this.network.services.gateway.getConfirmation({ id: item.id }, briefly);
    const answer = await unless("not_found", question).catch((error) =>
      saysRecordsLost(error) ? undefined : ("silence" as const),
    );
    if (answer === "silence") return undefined;
    if (answer?.dropped) return this.#news(item, { state: "dropped", failure: answer.dropped });
    if (answer && answer.position !== (item.position ?? answer.position)) this.#noteMoved(item);
    if (answer) return this.#news(item, { state: "confirmed", position: answer.position });
    if (item.state !== "confirmed" || nonceUsed) return item;
    // The operator has lost a confirmation (P7), and the payee was told that it holds. Send it again, unless she may have.
    if (this.#outbox.get(item.id)?.maybeRepeated)
      return this.#news(item, { state: "unsent", failure: "maybe_repeated" });
    return this.#news(item, { state: "sending", resent: true, missed: true, lets: undefined });
  }

  /** Records what was learnt about an item, unless it has been sent again while the question was out. */
  #news(item: Outgoing, news: Partial<Outgoing> & { state: State }): Outgoing {
    const { state, failure, position = item.position } = news;
    if (state === item.state && failure === item.failure && position === item.position) return item;
    const now = this.#outbox.get(item.id) ?? item;
    if (now.state !== item.state || now.attempt !== item.attempt) return now;
    const replaceable = item.replaceable || setbacks.includes(state);
    return this.#outbox.update(now, { replaceable, ...news, failure });
  }
}

/** Whether she goes by the operator's word that a request has paid somebody else. A withdrawal to herself pays nobody. */
function isReliedOn({ state, replaceable, cancelled, from, to }: Outgoing): boolean {
  return state === "confirmed" && !replaceable && !cancelled && to !== from;
}

/** Whether the operator's silence about a request has yet to stop an order. */
function isDoubtful(item: Outgoing): boolean {
  return isReliedOn(item) && !item.doubted;
}

/** Whether a base node shows that a request whose nonce is used did not take effect where it was confirmed. */
function ranElsewhere({ id, position }: Outgoing, executions: Map<bigint, Execution | "missing">): boolean {
  if (position === undefined) return false;
  const there = executions.get(position);
  return there !== "missing" && (there?.id !== id || Boolean(there.failure));
}

/** Throws if there are requests on their way with its nonce. One to the same payee may be paying the same bill. */
function checkNotHeld(wanted: Purpose, holders: Outgoing[]): void {
  if (holders.length === 0) return;
  const code = holders.some((holder) => isAlike(holder, wanted)) ? "repeat_held" : "nonce_held";
  throw new KestrelError(code, "a request that is on its way has this nonce");
}

function isBoundForQueue({ forced, state }: Outgoing): boolean {
  return forced && (state === "queued" || state === "sending");
}

function tookEffect({ execution }: Evidence): boolean {
  return execution !== undefined && !execution.failure;
}

function summarize({ id, kind, from, to, amount, state, failure, forced, timeMs }: Outgoing): Activity {
  return { id, kind, from, to, amount, state, failure, forced, timeMs, depth: 0n };
}
