// Pays, tops up, withdraws and makes tickets for one key.
//
// Each purchase has an order, which the chain charges at most once, and the outbox has its latest try. A try is stored
// before it is sent, and only those bytes are sent until it has a verdict. tracker.ts follows it from then on.

import { type Activity, setbacks } from "./activity";
import { fromHex, type Hash, type Key, max, min, randomU64 } from "./bytes";
import { deepestReorg, finalityDepth, type Header } from "./chain";
import { paysFor, type Purchase, type Told } from "./choose";
import { classOf, codeOf, isWithheld, KestrelError } from "./errors";
import { isVerdictOfBase } from "./fate";
import { keyOf, type Signer } from "./keys";
import { briefly, type Network } from "./network";
import { isBeforeOpening } from "./opening";
import { heightOf, isPlain, lastTry, nonceOf, orderOf, tryOf } from "./orders";
import { type Outbox, type Outgoing, storageFailed } from "./outbox";
import { PaidLog } from "./paidlog";
import { hasFailedForGood, type Intent, onlyIntent, Purchases, type Question, Repeat } from "./purchases";
import { type OtherKeys, Press, replacementUnknown } from "./replaced";
import { sleep } from "./rpc";
import type { Store } from "./store";
import { KnownTerms, openingOf } from "./terms";
import { summarize, Tracker } from "./tracker";
import { everything, isOnBase, lifetime, ticketOf } from "./transactions";

const maxOutbox = 256;
/** Every open wallet asks for this many burns at every poll, and a relay charges by the size of the page. */
const burnsAtOnce = 8;
/** A sequencer's failover is over well within these pauses between tries. */
const retryPausesMs = [200, 500, 1000];
/** A base node gives these by blocks that no reorg can reach. */
const endsOnEveryFork = ["expired", "declined"];
const pausing = { paused: true, overtaken: true };

export class Wallet {
  readonly #purchases: Purchases;
  readonly #outbox: Outbox;
  readonly #terms: KnownTerms;
  readonly #tracker: Tracker;
  readonly #sending = new Set<Hash>();
  #collectFrom = 0n;
  /** The newest base height that it has heard of. It shows an operator that has lost records that a request is no late copy. */
  #height = 0n;

  constructor(
    private readonly network: Network,
    private readonly signer: Signer,
    store: Store,
    otherKeys?: OtherKeys,
  ) {
    this.#purchases = new Purchases(network, signer, store, otherKeys);
    this.#outbox = this.#purchases.outbox;
    this.#terms = new KnownTerms(network, signer.key, store);
    const paid = new PaidLog(store, network.params.chain, signer.key);
    this.#tracker = new Tracker(network, signer.key, this.#outbox, paid, (item) => void this.#resend(item));
  }

  // These four throw only if nothing new was sent. Otherwise the answer says how far the request got.

  pay(to: Key, amount: bigint, intent: Intent = {}): Promise<Activity> {
    return this.#buy({ kind: "pay", to, amount }, intent);
  }

  /** Moves money from the key's base account to a rollup account, which takes 64 blocks and costs the fees. */
  topUp(amount: bigint, to = this.signer.key, intent: Intent = {}): Promise<Activity> {
    return this.#buy({ kind: "deposit", to, amount }, intent);
  }

  /**
   * Burns money, which `collect` claims for a base account once the burn is final. "all" takes whatever the account
   * holds when the burn runs, and is listed with an amount of 0 until it is final.
   */
  async withdraw(amount: bigint | "all", to = this.signer.key, intent: Intent = {}): Promise<Activity> {
    if (amount === 0n) throw new KestrelError("zero_amount", 'to withdraw the whole balance, ask for "all"');
    return this.#buy({ kind: "burn", to, amount: amount === "all" ? everything : amount }, intent);
  }

  /** Signs the next try of a request that was turned away. */
  async tryAgain(id: Hash, intent: Intent = {}): Promise<Activity> {
    const { kind, to, amount, nonce, deadline, isRefund, mayBeReplaced } = this.#find(id);
    return this.#buy(
      { kind, to, amount },
      { ...intent, order: orderOf(nonce), expiry: intent.expiry ?? deadline, isRefund, mayBeReplaced },
    );
  }

  /** Sends the same bytes again: if `forced`, through the base chain, where the operator cannot ignore them. */
  async sendAgain(id: Hash, forced = false): Promise<Activity> {
    const press = new Press();
    const released = await this.#purchases.release(this.#find(id), press);
    if (released === "closed_on_other_layer") throw new KestrelError(released); // and it keeps its state
    const item = this.#find(id);
    const isRival = ({ id, nonce, state }: Outgoing) =>
      id !== item.id && orderOf(nonce) === orderOf(item.nonce) && state === "queued";
    const rival = this.#earlier(item.kind).find(isRival);
    if (rival && paysFor(rival, item)) throw new Repeat("already_sent", rival);
    if (rival) throw new KestrelError("order_taken", "a queued request would fail");
    return summarize(await this.#sendAgain(item, press, forced));
  }

  /** She has paid in another way for a request that has no answer, so it is sent no more. It may have arrived already. */
  pause(id: Hash): void {
    const item = this.#find(id);
    if (item.state === "sending") this.#outbox.update(item, pausing);
  }

  /** Signs a fare for a gate to send, with no network. Each is a new order. `ticketFor` gives its bytes. */
  ticket(to: Key, amount: bigint): Promise<Activity> {
    return this.#purchases.inTurn(async (runEnded) => {
      const terms = this.#terms.guess();
      if (terms?.opening === undefined) throw new KestrelError("no_account_seen");
      const question: Question = { kind: "pay", to: keyOf(to), amount, ticket: true, earlier: [], runEnded, ...terms };
      const choice = this.#purchases.choose(question);
      if (choice.do !== "sign") throw new Error("a ticket is always signed");
      const item = this.#sign(question, choice.nonce, { state: "ticket", ticket: true, bill: true });
      if (await this.#outbox.flush()) return summarize(item);
      this.#outbox.remove(item.id);
      throw storageFailed("a crash could give the next ticket the same order");
    });
  }

  /** What to show at a gate. It is the same every time. */
  ticketFor(id: Hash): Uint8Array | undefined {
    const item = this.#outbox.get(id);
    return item?.ticket ? ticketOf(this.signer, fromHex(item.encoded)) : undefined;
  }

  /** The unpaid request whose place a purchase would take, if it named no order. */
  wouldReplace(purchase: Purchase): Activity | undefined {
    const earlier = this.#earlier(purchase.kind);
    const replaced = this.#purchases.lastTryOf(
      { ...purchase, earlier, height: 0n, ordersOn: true, runEnded: true },
      earlier,
    );
    return replaced && summarize(replaced);
  }

  /** What was last heard of each request in the outbox, newest first. It asks nobody. */
  list(): Activity[] {
    return this.#outbox
      .list()
      .filter(({ dismissed }) => !dismissed)
      .map(summarize);
  }

  /** Whether a request is still in the outbox. */
  isUnderWay(id: Hash): boolean {
    return this.#outbox.get(id) !== undefined;
  }

  /** Stops listing a request. If it takes effect after all, it shows in the account's history. */
  forget(id: Hash): void {
    const item = this.#outbox.get(id);
    if (item?.replaceable && !item.closed && !item.cancelled) this.#outbox.update(item, { dismissed: true });
    else this.#outbox.remove(id);
  }

  /** Says where each request in the outbox stands, newest first, and sends whatever they need next. */
  async tend(tip: Header): Promise<Activity[]> {
    this.#height = tip.height;
    const [activity] = await Promise.all([
      this.#tracker.follow(tip),
      this.#terms.hear(tip),
      this.#purchases.checkRun(tip),
    ]);
    return activity;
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

  #find(id: Hash): Outgoing {
    const item = this.#outbox.get(id);
    if (!item) throw new KestrelError("not_in_outbox", "another tab has finished with this request");
    return item;
  }

  #buy(purchase: Purchase, intent: Intent): Promise<Activity> {
    const press = new Press();
    return this.#purchases.inTurn(async (runEnded) => {
      const tip = await this.network.tip();
      const terms = await this.#terms.hear(tip);
      if (isOnBase(purchase.kind)) terms.opening = 0n;
      const question = {
        ...onlyIntent(intent),
        ...purchase,
        to: keyOf(purchase.to),
        ...terms,
        runEnded,
        earlier: this.#earlier(purchase.kind),
      };
      await this.#purchases.checkBeforeSigning(question, tip);
      await this.#checkOpening(question);

      const closed = await this.#lookAtLastTry(question, tip);
      if (closed) return closed;
      let item = await this.#sendChosen(question, tip, press);
      // Another device has used that try, or these were old bytes. Either way the order is still unpaid.
      const order = orderOf(item.nonce);
      const isStale = ({ failure, expiry }: Outgoing) =>
        failure === "declined" || (failure === "expired" && expiry < tip.height);
      for (let tries = 0n; tries < lastTry && isStale(item); tries++) {
        const isLast = item.nonce === nonceOf(order, lastTry);
        item = await this.#sendChosen({ ...question, order }, tip, press);
        if (isLast) break;
      }
      if (item.failure === "unknown_account") item = await this.#cancelIfBeforeOpening(item);
      const [answer] = await this.#tracker.withPayments([summarize(item)], tip);
      return answer!;
    });
  }

  /** The operator would only call such an order closed, which leaves it in doubt whether she has paid it. */
  async #checkOpening({ order, opening, height }: Question): Promise<void> {
    if (order === undefined || opening === undefined || opening > height || heightOf(order) >= opening) return;
    if (await isBeforeOpening(this.network, this.signer.key, order)) {
      throw new KestrelError(
        "before_opening",
        "the order is older than the account, which can never be charged for it",
      );
    }
  }

  /**
   * Her payee may know more of it than any poll has shown: that it was dropped, or has been charged after all.
   * Returns it if its order turns out to be closed, since she must hear that before another is drawn in its place.
   */
  async #lookAtLastTry(question: Question & { earlier: Outgoing[] }, tip: Header): Promise<Activity | undefined> {
    const item = this.#purchases.lastTryOf(question, question.earlier);
    if (!item || item.kind !== question.kind || item.to !== question.to) return undefined;
    const [news] = await this.#tracker.follow(tip, [this.#outbox.update(item, { dismissed: false })]);
    const { state } = news!;
    const isClosed = this.#outbox.get(item.id)?.closed ?? !this.isUnderWay(item.id);
    if (isClosed && (state === "unknown" || state === "repeat")) return news;
    const isTaken =
      state === "queued" ||
      state === "processed" ||
      (state === "posted" && isOnBase(item.kind)) ||
      (isClosed && !setbacks.includes(state));
    if (isTaken) throw new Repeat("already_sent", item);
    return undefined;
  }

  /** Does what `choose` says, and returns the request that was sent for the purchase. */
  async #sendChosen(question: Question, tip: Header, press: Press): Promise<Outgoing> {
    question.checkStillWanted?.();
    const earlier = this.#earlier(question.kind);
    question = { ...question, earlier };
    const choice = this.#purchases.choose(question);
    const signAndSend = (nonce: bigint, burnsFrom: bigint) =>
      this.#send(this.#sign(question, nonce, { burnsFrom, fork: tip.fork }), press);
    if (choice.do === "sign") return signAndSend(choice.nonce, tip.settled.burns);

    const item = earlier[choice.earlier]!;
    if (!paysFor(item, question)) throw new KestrelError("order_taken");
    const needsOtherBytes =
      item.expiry !== (question.expiry ?? item.expiry) ||
      (question.expiry === undefined && item.expiry > question.height + lifetime + deepestReorg) ||
      (question.order === undefined && this.#purchases.mayBeShared(item));
    if (item.told === "untaken" && needsOtherBytes) {
      const next = isOnBase(item.kind)
        ? item.nonce
        : nonceOf(orderOf(item.nonce), min(tryOf(item.nonce) + 1n, lastTry));
      return signAndSend(next, item.burnsFrom);
    }
    if (item.told === "untaken") {
      question.willSend?.(item.id, orderOf(item.nonce));
      return this.#sendAgain(item, press);
    }
    // One that was taken is sent again by `tend`, if it has been lost. No receipt for it may pass for a new payment's.
    // Unless she has named its order, she has not asked for that one.
    const asked = choice.do === "settle" ? undefined : press;
    const { state } = item.told === "taken" ? item : await this.#sendAgain(item, asked);
    if (state !== "declined") throw new Repeat("already_sent", item);
    return this.#sendChosen(question, tip, press);
  }

  /** The requests of one layer that may still matter, oldest first. */
  #earlier(kind: Purchase["kind"]): (Outgoing & { told: Told })[] {
    const items = this.#outbox.list().filter((item) => isOnBase(item.kind) === isOnBase(kind) && !item.cancelled);
    return items.reverse().map((item) => ({ ...item, told: this.#toldOf(item) }));
  }

  #toldOf({ id, state, replaceable, resent, closed, paused }: Outgoing): Told {
    if (state === "queued" || (state === "confirmed" && !replaceable)) return "taken";
    if (closed) return "closed";
    if (state === "ticket") return "handed_out";
    if (state === "unsent") return "untaken";
    if (state !== "sending") return "unpaid";
    if (paused) return "handed_out"; // so that no later purchase sends it
    return this.#sending.has(id) && !resent ? "sending" : "unanswered";
  }

  /** Signs a try, and stores it in place of the earlier ones. From the choice to the storing, nothing else runs. */
  #sign(question: Question, nonce: bigint, marks: Partial<Outgoing>): Outgoing {
    const { kind, to } = question;
    const all = this.#outbox.list();
    const replaced = all.filter((old) => old.kind === kind && old.to === to && orderOf(old.nonce) === orderOf(nonce));
    if (replaced.length === 0 && all.length >= maxOutbox) {
      // What can never run is kept only to be seen, and so must not keep her from paying.
      const ended = all.findLast((old) => old.cancelled || hasFailedForGood(old));
      if (!ended) throw new KestrelError("busy", "too many requests are not yet final");
      replaced.push(ended);
    }
    const item: Outgoing = {
      ...this.#purchases.sign(question, nonce),
      from: this.signer.key,
      timeMs: Date.now(),
      forced: isOnBase(kind),
      attempt: randomU64(),
      tries: 0n,
      state: "sending",
      burnsFrom: 0n,
      // On the base chain a next try does not end the last.
      ...(isOnBase(kind) && replaced.some((old) => old.orphaned && old.nonce === nonce) && { orphaned: true }),
      ...marks,
    };
    this.#outbox.add(item);
    for (const { id } of replaced.filter(({ id }) => id !== item.id)) this.#outbox.remove(id);
    return item;
  }

  /** The deposit that opens an account closes its earlier orders, so her next purchase must not be a try of this one. */
  async #cancelIfBeforeOpening(item: Outgoing): Promise<Outgoing> {
    const status = isPlain(item.nonce) ? undefined : await this.network.exitStatus(item.from).catch(() => undefined);
    if (!status || status.exitHeight > 0n) return item;
    const soonest = max(0n, status.tip.height - deepestReorg) + finalityDepth; // if a reorg brings a deposit
    const canRun = heightOf(item.nonce) >= min(openingOf(status) ?? soonest, soonest);
    return canRun ? item : this.#outbox.update(item, { cancelled: true, closed: true });
  }

  /** What this sending hears takes back nothing that an earlier one may have done. */
  async #sendAgain(item: Outgoing, press: Press | undefined, forced = false): Promise<Outgoing> {
    const { state, replaceable } = item;
    const attempt = {
      resent: !setbacks.includes(state),
      ...(state !== "sending" && { attempt: randomU64(), tries: 0n }),
    };
    const renewed = {
      state: "sending",
      failure: undefined,
      replaceable: false,
      dismissed: false,
      paused: false,
    } as const;
    const stands = state === "confirmed" ? { state, replaceable, forced: item.forced } : undefined;
    return this.#send(
      this.#outbox.update(item, { ...attempt, ...renewed, forced: item.forced || forced }),
      press,
      stands,
    );
  }

  /**
   * Takes up a request that is in doubt. It is not awaited, so that a silent operator holds up no news of the rest.
   * Only a turn shows that no other tab is waiting for its first answer, which a write from here could undo.
   */
  async #resend({ id }: Outgoing): Promise<void> {
    if (this.#sending.has(id)) return;
    await this.#purchases.inTurn(async () => {
      const item = this.#outbox.get(id);
      if (item?.state !== "sending" || item.paused || this.#sending.has(id)) return;
      void this.#send(this.#outbox.update(item, { resent: true }));
    });
  }

  /**
   * Tries a few times, and never throws. A request is called unsent only if no try, by any tab, can have arrived.
   * `stands` is what holds if nobody takes it now.
   */
  async #send(item: Outgoing, press?: Press, stands?: Partial<Outgoing>): Promise<Outgoing> {
    this.#sending.add(item.id);
    const isDurable = await this.#outbox.flush();
    if (!isDurable) {
      this.#sending.delete(item.id);
      return this.#recordAnswer(item, stands ?? { state: "unsent", failure: "storage_failed" });
    }
    let answer: Partial<Outgoing> = { state: "unsent" };
    for (const pauseMs of [0, ...retryPausesMs]) {
      await sleep(pauseMs);
      const request = await this.#purchases.release(item, press);
      item = this.#outbox.get(item.id) ?? item;
      const isUnanswered = item.state === "sending";
      if (request === "replaced" && isUnanswered) item = this.#outbox.update(item, pausing);
      if (request === replacementUnknown && isUnanswered && (item.resent || answer.state === "sending")) {
        item = this.#outbox.update(item, { failure: request });
      }
      if (item.paused || request === "replaced" || request === replacementUnknown) break;
      if (typeof request === "string") {
        if (answer.state === "unsent") answer.failure = request;
        if (request === "other_layer_unknown") continue;
        if (answer.state === "sending" || item.resent) answer = { state: "unknown" };
        break;
      }
      delete answer.failure;
      if (item.failure === replacementUnknown) item = this.#outbox.update(item, { failure: undefined });
      press?.noteTry();
      if (item.forced) item = this.#outbox.update(item, { tries: item.tries + 1n });
      try {
        answer = await this.#deliver(item, request);
        break;
      } catch (error) {
        if (isWithheld(error)) {
          answer = { state: "declined", failure: "declined" };
          break;
        }
        if (classOf(error) === "unknown") answer = { state: "sending" };
        if (classOf(error) !== "refused") continue;
        const isVerdict = !item.forced || (await isVerdictOfBase(this.network, codeOf(error), item));
        answer = isVerdict ? { state: "declined", failure: codeOf(error) } : { state: "sending" };
        break;
      }
    }
    this.#sending.delete(item.id);
    return this.#recordAnswer(item, stands && setbacks.includes(answer.state!) ? stands : answer);
  }

  async #deliver({ forced, attempt, tries }: Outgoing, request: Uint8Array): Promise<Partial<Outgoing>> {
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
    if (answer.failure !== "nonce_used") {
      const canBeMined = item.orphaned && answer.state === "declined" && !endsOnEveryFork.includes(answer.failure!);
      return this.#outbox.update(item, { ...answer, replaceable: true, ...(canBeMined && { state: "reverted" }) });
    }
    // Its order is closed, by this try, by another or by none. Of a top-up that is a base node's word.
    this.#purchases.endRun(item.kind);
    return this.#outbox.update(item, { ...answer, state: "unknown", replaceable: true, closed: isOnBase(item.kind) });
  }
}
