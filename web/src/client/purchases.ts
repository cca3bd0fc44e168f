// What the requests of both layers share: a turn to sign, the run of orders, and the rule that a bill is paid on one
// layer only. journal/decisions/128 and 129 have the reasons.

import { fromHex, type Hash, type Key, min, randomU64, toHex } from "./bytes";
import type { Header } from "./chain";
import { type Choice, choose, type Facts, type Purchase } from "./choose";
import { codeOf, KestrelError } from "./errors";
import {
  type AskClosed,
  auditOrder,
  type Fate,
  fateOfOrder,
  isTakenUnposted,
  type OrderQuestion,
  showsUsed,
} from "./fate";
import type { Signer } from "./keys";
import type { Network } from "./network";
import { endsTry, isClosed, isPlain, type Order, orderAfter, orderOf } from "./orders";
import {
  Outbox,
  type Outgoing,
  type StoredRequest,
  type StoredTransfer,
  storageFailed,
  storedTransfers,
} from "./outbox";
import { type OtherKeys, type Press, Replacements, replacementUnknown } from "./replaced";
import { Saved, type Store } from "./store";
import { idOf, isOnBase, lifetime, signRequest } from "./transactions";

/** What whoever asks for a request says about it. */
export interface Intent {
  /** The purchase that this is. However often and wherever it is named, one key pays it at most once. */
  order?: Order;
  /** The last block in which it may run, also after `tryAgain`. By default each try has a day. */
  expiry?: bigint;
  /** It repeats nothing. With neither this nor `order`, it is the next try of an unpaid order to its payee, if any. */
  isNew?: boolean;
  /** She knows that no other device has paid this order on the other layer: go on after `other_layer_unknown`. */
  isUnpaidElsewhere?: boolean;
  /**
   * Its payee gives a new bill for a purchase if nothing comes, as a till does. So once she has begun another payment
   * to him, this one is not sent again unasked.
   */
  mayBeReplaced?: boolean;
  /** From `prepareRefund`: its order is old, so her base account may well have forgotten it. */
  isRefund?: boolean;
  /** Called after the last wait, and before anything is signed. If it throws, nothing is sent. */
  checkStillWanted?: () => void;
  /** Called just before a request is stored or sent again. From then on it is seen through, whoever is waiting. */
  willSend?: (id: Hash, order: Order) => void;
  /** From `Network.drawOrder`, to be taken if this is a new purchase. */
  drawn?: Order;
}

/** A bill or a row of activity fits `Intent` too, and its other fields must not pass for the purchase's. */
export function onlyIntent(intent: Intent): Intent {
  const { order, expiry, isNew, isUnpaidElsewhere, mayBeReplaced, isRefund, checkStillWanted, willSend, drawn } =
    intent;
  return { order, expiry, isNew, isUnpaidElsewhere, mayBeReplaced, isRefund, checkStillWanted, willSend, drawn };
}

/** Nothing new was sent, because an earlier request is this purchase, or may be. */
export class Repeat extends KestrelError {
  constructor(
    code: "already_sent" | "other_layer",
    readonly earlier: Purchase & { id: Hash },
  ) {
    super(code, `see ${earlier.id}`);
  }
}

/** Why a request is not sent just now. */
type Withheld = "closed_on_other_layer" | "other_layer_unknown" | "replaced" | typeof replacementUnknown;

export type Question = Omit<Facts, "last" | "random"> & Intent;

/** The orders that a wallet counts on from one draw. */
interface Run {
  last?: Order;
  ended?: boolean;
  /** How often it has leapt ahead. */
  leaps?: number;
}

/** The last order that this program gave each run in a store. Any other may be from a copy, or a backup that was put back. */
const lastChosen = new WeakMap<Store, Map<string, Order>>();
/** The orders in a store that this program began. A copy of the store may have any other. */
const signedHere = new WeakMap<Store, Order[]>();
const maxSignedHere = 256;
/** How many lifetimes the copies of a store choose among. */
const sharedLifetimes = 4096n;
/** The most orders that a ticket leaps over, to be clear of those that another copy of its store has counted. */
const longestLeap = 1n << 24n;
/** Each leap leaves a gap. An account keeps at least eight, and must not forget the fares that gates still hold. */
const maxLeaps = 4;
const blocksPerRunCheck = 8n;
const blocksPerAudit = 20n;
/** How long a sending waits for news of the other layer. It leaves time for a base node after a silent operator and follower. */
const checkTimeoutMs = 15_000;

export class Purchases {
  readonly outbox: Outbox<Outgoing>;
  readonly transfers: Outbox<StoredTransfer>;
  readonly #account: string;
  readonly #replacements: Replacements;
  /** The request whose order it has just chosen, which no other device can know yet. */
  #untold?: Hash;
  #nextRunCheck = 0n;
  #lastAudit?: { name: string; height: bigint; fate: Promise<Fate> };

  constructor(
    private readonly network: Network,
    private readonly signer: Signer,
    private readonly store: Store,
    otherKeys?: OtherKeys,
  ) {
    this.#replacements = new Replacements(network, signer.key, otherKeys);
    this.#account = `${network.params.chain}.${signer.key}`;
    this.outbox = new Outbox(store, `kestrel.outbox.${this.#account}.`, ({ timeMs }) => timeMs);
    this.transfers = storedTransfers(store, network.params.chain, signer.key);
  }

  /** Signs and sends while no other tab does. If it cannot be sure of that, `work` must not count on from the run. */
  async inTurn<Answer>(work: (runEnded: boolean) => Promise<Answer>): Promise<Answer> {
    const turn = await this.store.takeTurn?.(`kestrel.outbox.${this.#account}.`);
    try {
      return await work(turn?.isSure === false);
    } finally {
      turn?.end();
    }
  }

  choose(question: Question): Choice {
    const { last, ended, leaps = 0 } = this.#run(question.kind).get();
    const facts = { ...question, last, runEnded: ended || question.runEnded, random: randomU64() };
    const isOwn = last === lastChosen.get(this.store)?.get(this.#runName(question.kind));
    if (last === undefined || isOwn) return choose(facts);
    if (!question.ticket) return choose({ ...facts, runEnded: true });
    // A ticket does not draw: with no signal its height is old, and it could land among forgotten orders.
    const leap = leaps < maxLeaps ? longestLeap / 2n + (facts.random % (longestLeap / 2n)) : 0n;
    return choose({ ...facts, last: last + leap * strideOf(last) });
  }

  /** The latest of a question's earlier requests that has the order which it would be given, if that is not new. */
  lastTryOf<Item extends StoredRequest>(question: Question, earlier: Item[]): Item | undefined {
    const choice = this.choose(question);
    if (choice.do === "sign") return earlier.findLast(({ nonce }) => orderOf(nonce) === orderOf(choice.nonce));
    return choice.do === "settle" ? undefined : earlier[choice.earlier];
  }

  /** Signs what has just been chosen, and moves the run on. Store the request before anything is awaited. */
  sign(question: Question, chosen: bigint): StoredRequest {
    const { kind, to, amount, height, order, drawn, expiry: deadline } = question;
    if (!question.ticket) this.#checkStored(question); // another call may have stored one while this waited for nodes
    const lastTry = question.earlier.findLast((request) => orderOf(request.nonce) === orderOf(chosen));
    const nonce = lastTry ? chosen : (order ?? drawn ?? chosen);
    // Two copies that signed the same bytes would both be told that the one payment is theirs.
    const mayBeShared = lastTry !== undefined && order === undefined && this.mayBeShared(lastTry);
    const latest = deadline ?? height + lifetime;
    const choices = mayBeShared ? min(sharedLifetimes, (latest - height) / 2n) : 0n;
    const request = { kind, to, amount, nonce, expiry: choices > 0n ? latest - 1n - (randomU64() % choices) : latest };
    const encoded = signRequest(this.network.params.chain, this.signer, request);
    const bill = isBill(question);
    try {
      if (bill || nonce === drawn) this.#run(kind).update((run) => ({ ...run, ended: true }));
      else if (!lastTry) this.#run(kind).update((run) => movedTo(run, nonce));
    } catch (error) {
      throw storageFailed(error);
    }
    if (!lastTry) lastChosen.set(this.store, new Map(lastChosen.get(this.store)).set(this.#runName(kind), nonce));
    if (!question.ticket) this.#overtake(to, orderOf(nonce), bill);
    const id = idOf(encoded);
    if (!lastTry) signedHere.set(this.store, [...(signedHere.get(this.store) ?? []), nonce].slice(-maxSignedHere));
    if (!bill && !lastTry) this.#untold = id;
    question.willSend?.(id, orderOf(nonce));
    return {
      ...request,
      id,
      encoded: toHex(encoded),
      bill,
      ...((mayBeShared || deadline !== undefined) && { signedAt: height }),
      ...(deadline !== undefined && { deadline }),
      ...(question.isUnpaidElsewhere && { isUnpaidElsewhere: true }),
      ...(question.mayBeReplaced && { mayBeReplaced: true }),
      ...(question.isRefund && { isRefund: true }),
    };
  }

  /** Whether a copy of the store may take this request's order for a purchase of its own. A reload looks the same. */
  mayBeShared({ nonce, bill }: Pick<StoredRequest, "nonce" | "bill">): boolean {
    return !bill && !signedHere.get(this.store)?.includes(orderOf(nonce));
  }

  /** After `nonce_used`: the account may have forgotten the gap that the run lies in. It never throws. */
  endRun(kind: Purchase["kind"]): void {
    try {
      this.#run(kind).update((run) => ({ ...run, ended: true }));
    } catch {
      // A store that cannot be written signs no next order either.
    }
  }

  /**
   * A ticket hears no verdict. So this ends a run whose next order a base node shows as closed: other devices have crowded
   * it out, or this store was put back and has used it already. It never throws.
   */
  async checkRun({ height }: Header): Promise<void> {
    const { last, ended } = this.#run("pay").get();
    if (last === undefined || ended || height < this.#nextRunCheck) return;
    const window = await this.network.nonceWindow(this.signer.key).catch(() => undefined);
    if (!window) return;
    this.#nextRunCheck = height + blocksPerRunCheck;
    if (isClosed(window, orderAfter(last)) && this.#run("pay").get().last === last) this.endRun("pay");
  }

  /** Throws where `release` would, so that nothing is signed for a bill that cannot be sent. */
  async checkBeforeSigning(question: Question, tip: Header): Promise<void> {
    this.#checkStored(question);
    const { kind, to, order, isUnpaidElsewhere, isRefund } = question;
    if (order === undefined || !isBill(question)) return;
    await this.#checkOtherLayer({ kind, to, order, bill: true, isRefund }, tip, isUnpaidElsewhere);
    if (isUnpaidElsewhere) this.#mark(order, { isUnpaidElsewhere });
  }

  #mark(order: Order, marks: Pick<StoredRequest, "bill" | "isUnpaidElsewhere">): void {
    const isTry = ({ nonce }: StoredRequest) => orderOf(nonce) === order;
    for (const item of this.outbox.list().filter(isTry)) this.outbox.update(item, marks);
    for (const item of this.transfers.list().filter(isTry)) this.transfers.update(item, marks);
  }

  /**
   * Gives a stored request's bytes, for one sending that follows at once, unless its order may be paid on the other layer.
   * With no fresh `press` of hers, it must also be sure that no other payment has taken the request's place.
   * Every sending begins here: the first, a retry, a put-back after a reorg, and one that is forced. It never throws.
   */
  async release(request: StoredRequest, press?: Press): Promise<Uint8Array | Withheld> {
    const released = await this.#unlessOnOtherLayer(request);
    if (released === "other_layer_unknown") press?.noteTry();
    if (typeof released === "string" || press?.isFresh) return released;
    const stored = request.kind === "transfer" ? this.transfers : this.outbox;
    const isReplaced = await this.#replacements.isReplaced(stored.get(request.id) ?? request, stored.list());
    if (isReplaced === undefined) return replacementUnknown;
    return isReplaced ? "replaced" : released;
  }

  async #unlessOnOtherLayer(request: StoredRequest): Promise<Uint8Array | Withheld> {
    const { id, kind, to, amount, nonce, bill, isRefund, isUnpaidElsewhere, encoded } = request;
    const isUntold = this.#untold === id;
    if (isUntold) this.#untold = undefined;
    // A wallet's own plain nonces mean nothing on the other layer, and what she sends to herself pays nobody.
    if (!bill && (isUntold || isPlain(nonce) || to === this.signer.key)) return fromHex(encoded);
    const purchase = { kind, to, amount, order: orderOf(nonce) };
    // Nobody has billed her for an order that she drew, so her own money moves whichever nodes are down.
    const needsNoProof = isUnpaidElsewhere || !bill;
    try {
      this.#checkStored({ ...purchase, earlier: [], height: 0n, ordersOn: true });
      await inTime(this.network.tip().then((tip) => this.#checkOtherLayer({ ...purchase, bill, isRefund }, tip)));
      return fromHex(encoded);
    } catch (error) {
      const isTaken = ["other_layer", "closed_on_other_layer"].includes(codeOf(error));
      if (!isTaken) return needsNoProof ? fromHex(encoded) : "other_layer_unknown";
      this.#mark(purchase.order, { bill: true }); // so that her next purchase is no try of it
      return "closed_on_other_layer";
    }
  }

  /**
   * Throws unless a purchase is unpaid on the other layer, where its order has a window of its own.
   * It goes by the layer alone, so it holds for every kind of request.
   */
  async #checkOtherLayer(
    { kind, to, order, bill, isRefund }: Pick<StoredRequest, "kind" | "to" | "bill" | "isRefund"> & { order: Order },
    tip: Header,
    needsNoProof = false,
  ): Promise<void> {
    const [payer, onBase] = [this.signer.key, !isOnBase(kind)];
    const question = { payer, order, onBase, payee: to, renewals: true };
    const askWindow = (asked: Order) => this.#isClosed(asked, onBase);
    let fate = await fateOfOrder(this.network, question, tip);
    const mayBeForgotten = fate.is === "unknown" && (await showsUsed(askWindow, order)) === undefined;
    if (mayBeForgotten) fate = await this.#audit(question, tip);
    if (fate.is === "paid" && fate.payment.to === to && fate.payment.state !== "returned") {
      throw new Repeat("other_layer", fate.payment);
    }
    const weigh = (ask: AskClosed) => (bill && !isRefund ? ask(order) : showsUsed(ask, order));
    const isTaken =
      fate.is === "paid" ||
      (fate.is === "unknown" && (await weigh(askWindow))) ||
      (!onBase && (await isTakenUnposted(this.network, payer, order, tip, weigh)));
    if (isTaken) throw new KestrelError("closed_on_other_layer", "the bill may have been paid there");
    if (needsNoProof || (fate.is === "unpaid" && isTaken === false)) return;
    throw new KestrelError("other_layer_unknown", "no node shows whether the bill has been paid there");
  }

  /** Each try of a sending asks, and an audit is dear. Nothing more can pay a closed order on one fork. */
  #audit(question: OrderQuestion, tip: Header): Promise<Fate> {
    const name = `${question.order} ${question.payee} ${question.onBase} ${tip.fork}`;
    if (this.#lastAudit?.name !== name || tip.height >= this.#lastAudit.height + blocksPerAudit) {
      this.#lastAudit = { name, height: tip.height, fate: auditOrder(this.network, question, tip) };
    }
    return this.#lastAudit.fate;
  }

  async #isClosed(order: Order, onBase: boolean): Promise<boolean> {
    if (onBase) return (await this.network.isOpenOnBase(this.signer.key, order)) === false;
    return isClosed(await this.network.nonceWindow(this.signer.key), order);
  }

  /** A payee can replace a bill, and the chain cannot tell that the two orders are one purchase. */
  #overtake(payee: Key, order: Order, isBill: boolean): void {
    for (const item of this.outbox.list()) {
      const isOther = item.kind === "pay" && item.to === payee && orderOf(item.nonce) !== order;
      if (isOther && !item.ticket && !item.overtaken) this.outbox.update(item, { overtaken: true });
      // Of one that has been confirmed, its payee was told that it holds.
      const isUnanswered = item.state === "sending" && item.position === undefined;
      if (isOther && item.mayBeReplaced && isUnanswered) this.outbox.update(item, { paused: true });
    }
    for (const item of this.transfers.list()) {
      const isOther = (item.bill || isBill) && item.to === payee && orderOf(item.nonce) !== order;
      if (isOther && item.state !== "final") this.transfers.update(item, { overtaken: true });
      if (item.to === payee) this.transfers.update(item, { refusal: undefined });
    }
  }

  /** Throws if this browser has a request on the other layer that is this purchase, or may be. */
  #checkStored(question: Question): void {
    const { kind, to, order, isNew } = question;
    if (order === undefined && to === this.signer.key) return; // a top-up does not repeat a withdrawal
    const others = isOnBase(kind)
      ? this.outbox
          .list()
          .filter((item) => !isOnBase(item.kind) && !hasFailedForGood(item) && (!item.ticket || order !== undefined))
      : [...this.transfers.list(), ...this.outbox.list().filter((item) => isOnBase(item.kind))];
    const rival = others.find((other) => {
      if (other.to !== to || other.cancelled) return false;
      if (order !== undefined) return isBill(question) && orderOf(other.nonce) === order;
      return (
        !isNew &&
        (!other.dismissed || other.orphaned) &&
        !other.closed &&
        !["confirmed", "sent", "final"].includes(other.state) &&
        !(other.kind === "deposit" && other.state === "queued")
      );
    });
    if (rival) throw new Repeat("other_layer", rival);
  }

  #runName(kind: Purchase["kind"]): string {
    return `kestrel.run.${this.#account}.${isOnBase(kind) ? "base" : "rollup"}`;
  }

  #run(kind: Purchase["kind"]): Saved<Run> {
    return new Saved(this.store, this.#runName(kind), {});
  }
}

function inTime(check: Promise<void>): Promise<void> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => reject(new KestrelError("other_layer_unknown")), checkTimeoutMs);
    check.finally(() => clearTimeout(timer)).then(resolve, reject);
  });
}

function strideOf(order: Order): bigint {
  return orderAfter(order) - order;
}

/** A run after its next order, which it has counted, leapt to or drawn. */
function movedTo({ last = 0n, leaps = 0 }: Run, order: Order): Run {
  const distance = (order - last) / strideOf(order);
  if (distance < 1n || distance > longestLeap) return { last: order };
  return { last: order, leaps: distance > 1n ? leaps + 1 : leaps };
}

/** Whether an order is named that the wallet did not choose itself. */
function isBill({ order, earlier }: Question): boolean {
  return order !== undefined && earlier.every(({ nonce, bill }) => bill || orderOf(nonce) !== order);
}

/** "Failed" is a base node's word. A decline is only the operator's until then. */
export function hasFailedForGood({ state, nonce, failure }: Outgoing): boolean {
  return state === "failed" && endsTry(nonce, failure);
}
