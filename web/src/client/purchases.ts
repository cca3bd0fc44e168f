// What the requests of both layers share: a turn to sign, the run of orders, and the rule that a bill is paid on one
// layer only. journal/decisions/128 and 129 have the reasons.

import { type Hash, type Key, randomU64, toHex } from "./bytes";
import type { Header } from "./chain";
import { type Choice, choose, type Facts, type Purchase } from "./choose";
import { KestrelError } from "./errors";
import { fateOfOrder } from "./fate";
import type { Signer } from "./keys";
import type { Network } from "./network";
import { endsTry, isClosed, type Order, orderOf } from "./orders";
import { Outbox, type Outgoing, type StoredRequest, type StoredTransfer, storageFailed } from "./outbox";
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
  /** Called after the last wait, and before anything is signed. If it throws, nothing is sent. */
  checkStillWanted?(): void;
  /** Called just before a request is stored or sent again. From then on it is seen through, whoever is waiting. */
  willSend?(id: Hash, order: Order): void;
  /** From `Network.drawOrder`, to be taken if this is a new purchase. */
  drawn?: Order;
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

export type Question = Omit<Facts, "last" | "random"> & Intent;

export class Purchases {
  readonly outbox: Outbox<Outgoing>;
  readonly transfers: Outbox<StoredTransfer>;
  readonly #account: string;
  /** The last order that this object chose on each layer. Any other may be from a store that has been put back. */
  readonly #lastChosen: { base?: Order; rollup?: Order } = {};

  constructor(
    private readonly network: Network,
    private readonly signer: Signer,
    private readonly store: Store,
  ) {
    this.#account = `${network.params.chain}.${signer.key}`;
    this.outbox = new Outbox(store, `kestrel.outbox.${this.#account}.`, ({ timeMs }) => timeMs);
    this.transfers = new Outbox(store, `kestrel.transfers.${this.#account}.`, ({ rank }) => rank);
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
    const { last, ended } = this.#run(question.kind).get();
    // Tickets always count on: each draw leaves a gap, and too many would close the fares that gates still hold.
    const isOwn = question.ticket || last === this.#lastChosen[layerOf(question.kind)];
    return choose({ ...question, last, runEnded: ended || !isOwn || question.runEnded, random: randomU64() });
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
    const lastTry = question.earlier.findLast((request) => orderOf(request.nonce) === orderOf(chosen));
    const nonce = lastTry ? chosen : (order ?? drawn ?? chosen);
    const request = { kind, to, amount, nonce, expiry: deadline ?? height + lifetime };
    const encoded = signRequest(this.network.params.chain, this.signer, request);
    const bill = isBill(question);
    try {
      if (bill || nonce === drawn) this.#run(kind).update((run) => ({ ...run, ended: true }));
      else if (!lastTry) this.#run(kind).set({ last: nonce });
    } catch (error) {
      throw storageFailed(error);
    }
    if (!lastTry) this.#lastChosen[layerOf(kind)] = nonce;
    if (!question.ticket) this.#overtake(to, orderOf(nonce));
    const id = idOf(encoded);
    question.willSend?.(id, orderOf(nonce));
    return { ...request, id, encoded: toHex(encoded), bill, ...(deadline !== undefined && { deadline }) };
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
   * Throws unless a purchase is unpaid on the other layer, where its order has a window of its own.
   * It goes by the layer alone, so it holds for every kind of request.
   */
  async checkOtherLayer(question: Question, tip: Header): Promise<void> {
    this.#checkStored(question);
    const { kind, to, order } = question;
    if (order === undefined || !isBill(question)) return;
    const [payer, onBase] = [this.signer.key, !isOnBase(kind)];
    const fate = await fateOfOrder(this.network, { payer, order, onBase, payee: to }, tip);
    if (fate.is === "unpaid") return;
    if (fate.is === "paid" && fate.payment.to === to) throw new Repeat("other_layer", fate.payment);
    if (fate.is === "paid" || (await this.#isClosed(order, onBase))) {
      throw new KestrelError("closed_on_other_layer", "the bill may have been paid there");
    }
    if (question.isUnpaidElsewhere) return;
    throw new KestrelError("other_layer_unknown", "no node shows whether the bill has been paid there");
  }

  async #isClosed(order: Order, onBase: boolean): Promise<boolean> {
    if (onBase) return (await this.network.isOpenOnBase(this.signer.key, order)) === false;
    return isClosed(await this.network.nonceWindow(this.signer.key), order);
  }

  /** A payee can replace a bill, and the chain cannot tell that the two orders are one purchase. */
  #overtake(payee: Key, order: Order): void {
    for (const item of this.outbox.list()) {
      const isOther = item.kind === "pay" && item.to === payee && orderOf(item.nonce) !== order;
      if (isOther && !item.ticket && !item.overtaken) this.outbox.update(item, { overtaken: true });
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
        !other.dismissed &&
        !other.closed &&
        !["confirmed", "sent", "final"].includes(other.state) &&
        !(other.kind === "deposit" && other.state === "queued")
      );
    });
    if (rival) throw new Repeat("other_layer", rival);
  }

  #run(kind: Purchase["kind"]): Saved<{ last?: Order; ended?: boolean }> {
    return new Saved(this.store, `kestrel.run.${this.#account}.${layerOf(kind)}`, {});
  }
}

function layerOf(kind: Purchase["kind"]): "base" | "rollup" {
  return isOnBase(kind) ? "base" : "rollup";
}

/** Whether an order is named that the wallet did not choose itself. */
function isBill({ order, earlier }: Question): boolean {
  return order !== undefined && earlier.every(({ nonce, bill }) => bill || orderOf(nonce) !== order);
}

/** "Failed" is a base node's word. A decline is only the operator's until then. */
function hasFailedForGood({ state, nonce, failure }: Outgoing): boolean {
  return state === "failed" && endsTry(nonce, failure);
}
