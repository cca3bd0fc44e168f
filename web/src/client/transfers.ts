// Sends a key's base money to another base account. It needs only the base chain.
//
// A transfer is stored before it is sent. It is kept until no reorg can reach it, and sent again if one takes it.
// One that is declined is kept for as long as it could be charged, since a refusal is in no block and uses no try.

import { type Hash, type Key, randomU64 } from "./bytes";
import { deepestReorg, type Header } from "./chain";
import type { Told } from "./choose";
import { classOf, codeOf, KestrelError } from "./errors";
import { isVerdictOfBase } from "./fate";
import { keyOf, type Signer } from "./keys";
import type { Network } from "./network";
import { type Order, orderOf } from "./orders";
import { type Outbox, storageFailed, type StoredTransfer, storedTransfers } from "./outbox";
import { type Intent, onlyIntent, Purchases, type Question, Repeat } from "./purchases";
import { judgePutBack } from "./putback";
import { isHeld, type OtherKeys, Press, replacementUnknown } from "./replaced";
import type { Store } from "./store";

export { isHeld };

/** The most that may be under way, and the most that are listed once they have ended. */
const maxTransfers = 32;
const maxDeclined = 256;
const mined = { failure: undefined, refusal: undefined, closed: false, paused: false };
const setBack = { setBack: true, dismissed: false };

export interface Transfer extends Omit<StoredTransfer, "encoded" | "rank" | "nonce" | "state"> {
  /**
   * It is "unknown" if its order is closed: by an earlier payment, or by none. It is "reverted" if a reorg took it and
   * it has not been put back. It can then still be charged, so pay again only with its order.
   */
  state: StoredTransfer["state"] | "unknown" | "reverted";
  order: Order;
}

export class Transfers {
  readonly #purchases: Purchases;
  readonly #stored: Outbox<StoredTransfer>;
  /** Those whose first answer a call of `send` is waiting for. */
  readonly #sending = new Set<Hash>();
  readonly #vouched = new Map<Hash, Press>();

  constructor(
    private readonly network: Network,
    private readonly signer: Signer,
    private readonly store: Store,
    otherKeys?: OtherKeys,
  ) {
    this.#purchases = new Purchases(network, signer, store, otherKeys);
    this.#stored = this.#purchases.transfers;
  }

  /** The latest transfers from this browser, newest first. */
  list(): Transfer[] {
    return this.#stored.list().map(summarize);
  }

  /** Lets a transfer that had a setback leave her sight. It is kept for as long as it would have been. */
  dismiss(id: Hash): void {
    const transfer = this.#stored.get(id);
    if (transfer) this.#stored.update(transfer, { dismissed: true, refusal: undefined });
  }

  /** She says that a transfer which waits has not been paid in another way so far. That holds for the next `tend`, within a minute. */
  vouch(id: Hash): void {
    const transfer = this.#stored.get(id);
    if (!transfer) return;
    const failure = transfer.failure === replacementUnknown ? undefined : transfer.failure;
    this.#stored.update(transfer, { isUnpaidElsewhere: true, overtaken: false, paused: false, failure });
    this.#vouched.set(id, new Press());
  }

  /** Such a bill is sent no more. Like any that is declined, it is looked for until it expires. */
  callOff(id: Hash): void {
    const transfer = this.#stored.get(id);
    if (transfer && isHeld(transfer))
      this.#stored.update(transfer, { state: "declined", failure: "called_off", paused: false, height: undefined });
  }

  /** What a transfer to a key costs on top of its amount, at most. */
  async feeTo(to: Key): Promise<bigint> {
    const { exists, opened } = await this.network.baseAccount(to);
    const { flat, opening } = this.network.params.fees;
    return exists || opened ? flat : flat + opening;
  }

  /** It throws only if nothing new was sent. Otherwise the answer says how far the transfer got. */
  send(payee: Key, amount: bigint, intent: Intent = {}): Promise<Transfer> {
    const press = new Press();
    return this.#purchases.inTurn(async (runEnded) => {
      const to = keyOf(payee);
      await this.store.flush?.().catch((error) => Promise.reject(storageFailed(error)));
      const tip = await this.network.tip();
      const terms = { height: tip.height, ordersOn: this.network.ordersOn, opening: 0n, runEnded };
      const ask = () => {
        const live = this.#stored.list().filter(({ cancelled }) => !cancelled);
        const earlier = live.reverse().map((transfer) => ({ ...transfer, told: toldOf(transfer) }));
        return { ...onlyIntent(intent), kind: "transfer", to, amount, ...terms, earlier } satisfies Question;
      };
      await this.#purchases.checkBeforeSigning(ask(), tip);
      await this.#lookAtLastTry(ask(), tip);
      for (;;) {
        intent.checkStillWanted?.();
        const question = ask();
        const choice = this.#purchases.choose(question);
        if (choice.do === "sign")
          return summarize(await this.#submitFirst(this.#sign(question, choice.nonce, tip), tip, press));
        const earlier = question.earlier[choice.earlier]!;
        const { state } = await this.#tend(earlier, tip);
        if (state === "declined") continue;
        throw earlier.to === to ? new Repeat("already_sent", earlier) : new KestrelError("order_taken");
      }
    });
  }

  /** Brings each transfer up to date, and sends again any that no block has. Call it about once a block. */
  async tend(): Promise<void> {
    for (const [id, press] of this.#vouched) if (!press.isFresh) this.#vouched.delete(id);
    if (!this.#stored.list().some(isOpen)) return;
    try {
      const tip = await this.network.tip();
      const left = this.#stored.list().filter(isOpen).reverse();
      while (left.length > 0) {
        // A silent operator makes each one slow, and her word lapses.
        const next = left.find(({ id }) => this.#vouched.has(id)) ?? left[0]!;
        left.splice(left.indexOf(next), 1);
        const transfer = this.#stored.get(next.id);
        if (transfer && isOpen(transfer)) await this.#tend(transfer, tip);
      }
    } catch (error) {
      for (const press of this.#vouched.values()) press.noteTry();
      throw error;
    }
  }

  /** One that was declined may have been charged since the last poll. */
  async #lookAtLastTry(question: Question & { earlier: StoredTransfer[] }, tip: Header): Promise<void> {
    const last = this.#purchases.lastTryOf(question, question.earlier);
    if (last?.state !== "declined" || last.to !== question.to) return;
    if (await this.#find(last, tip)) throw new Repeat("already_sent", last);
  }

  #sign(question: Question, nonce: bigint, { fork }: Header): StoredTransfer {
    const earlier = this.#stored.list();
    const open = earlier.filter(isOpen);
    const declined = open.filter(({ state }) => state === "declined");
    if (open.length - declined.length >= maxTransfers || declined.length >= maxDeclined) {
      throw new KestrelError("busy", "too many transfers are not yet final");
    }
    for (const { id } of earlier.filter((other) => !isOpen(other)).slice(maxTransfers)) this.#stored.remove(id);
    const rank = (earlier[0]?.rank ?? 0) + 1;
    const signed = this.#purchases.sign(question, nonce);
    const orphaned = this.#stored.get(signed.id)?.orphaned; // with an expiry that is named, these are the same bytes
    const transfer: StoredTransfer = { ...signed, state: "sending", rank, fork, orphaned };
    this.#stored.add(transfer);
    return transfer;
  }

  async #find(transfer: StoredTransfer, tip: Header): Promise<StoredTransfer | undefined> {
    const height = await this.network.find(transfer.id);
    if (height === undefined) return undefined;
    const isLate = transfer.state === "declined" || height !== (transfer.height ?? height);
    const state = tip.height >= height + deepestReorg ? "final" : "sent";
    const news = { ...mined, state, height } as const;
    return this.#stored.update(transfer, { ...news, ...(isLate && setBack) });
  }

  async #tend(transfer: StoredTransfer, tip: Header): Promise<StoredTransfer> {
    // Whoever has seen a declined transfer can submit it later, so that too is looked for until it expires.
    const found = await this.#find(transfer, tip);
    if (found) return found;
    const { state, refusal, fork = tip.fork } = transfer;
    if (state === "sent") transfer = this.#stored.update(transfer, { ...setBack, orphaned: true });
    if (state === "sending" && fork !== tip.fork) transfer = this.#stored.update(transfer, { orphaned: true });
    const isPutBack = refusal !== undefined && judgePutBack(refusal, tip.height) === "again";
    // Her word is for a transfer as `vouch` left it, and this may have been read before that.
    const press = transfer.isUnpaidElsewhere && !transfer.overtaken ? this.#vouched.get(transfer.id) : undefined;
    if (state !== "declined" || isPutBack) return this.#submit(transfer, tip, press);
    const isReplaced = this.#stored.list().some(({ nonce, state }) => nonce === transfer.nonce && state === "final");
    const isOver = isReplaced || tip.height > transfer.expiry + deepestReorg;
    // It stays listed: she may not have seen it yet.
    return this.#stored.update(transfer, { refusal: undefined, ...(isOver && { cancelled: true }) });
  }

  #submitFirst(transfer: StoredTransfer, tip: Header, press: Press): Promise<StoredTransfer> {
    this.#sending.add(transfer.id);
    return this.#submit(transfer, tip, press).finally(() => this.#sending.delete(transfer.id));
  }

  async #submit(transfer: StoredTransfer, tip: Header, press?: Press): Promise<StoredTransfer> {
    const inDoubt = { state: "sending", failure: undefined } as const;
    // She has been told that it did not go through, so silence must not have it sent for ever.
    const unanswered = (news: Partial<StoredTransfer>) => this.#stored.update(transfer, transfer.refusal ? {} : news);
    // Another tab may send it, and this one tries again at each `tend`, so it is not declined.
    if (!(await this.#stored.flush())) return unanswered(inDoubt);
    const marks = { state: "declined", height: undefined, paused: false, ...(!transfer.refusal && setBack) } as const;
    const request = await this.#purchases.release(transfer, press);
    if (request === "replaced" && !transfer.paused) {
      this.#stored.update(transfer, transfer.refusal ? { refusal: undefined } : { state: "sending", paused: true });
    }
    const now = this.#stored.get(transfer.id) ?? transfer;
    // She has been told that it is not paid, and may have paid its replacement.
    const isCalledOff = now.state === "declined" && !now.refusal;
    const isPaused = now.paused || (isHeld(now) && now.overtaken);
    if (isCalledOff || request === "replaced" || (isPaused && request !== "closed_on_other_layer")) return now;
    if (request === "other_layer_unknown") return unanswered({ ...inDoubt, failure: request });
    if (request === "closed_on_other_layer") {
      return this.#stored.update(transfer, { ...marks, failure: request, refusal: undefined });
    }
    if (request === replacementUnknown) {
      const hasNews = this.#sending.has(transfer.id) || now.state !== transfer.state;
      // A put-back that was refused waits too, or its tries would run out with none made and her not asked.
      return hasNews ? now : this.#stored.update(transfer, { ...inDoubt, failure: request, refusal: undefined });
    }
    press?.noteTry();
    try {
      const height = await this.network.submit(request, { series: randomU64(), try: 0n });
      return this.#stored.update(transfer, { ...mined, state: "sent", height });
    } catch (error) {
      const [code, request] = [codeOf(error), { ...transfer, from: this.signer.key }];
      const isVerdict = classOf(error) === "refused" && (await isVerdictOfBase(this.network, code, request));
      if (!isVerdict) return unanswered(inDoubt);
      const closed = code === "nonce_used";
      if (closed) this.#purchases.endRun("transfer");
      const isFirst = now.orphaned && now.state !== "declined" && !now.overtaken && code !== "expired";
      const refusal = isFirst && { refusal: { code, since: tip.height } };
      return this.#stored.update(transfer, { ...marks, failure: code, closed, ...refusal });
    }
  }
}

/** What `Transfers.list` gives, for a caller that has no signer. */
export function listTransfers(store: Store, chain: Hash, key: Key): Transfer[] {
  return storedTransfers(store, chain, key).list().map(summarize);
}

function isOpen({ state, cancelled }: StoredTransfer): boolean {
  return state !== "final" && !cancelled;
}

function toldOf({ state, closed }: StoredTransfer): Told {
  if (state === "declined") return closed ? "closed" : "unpaid";
  return state === "sending" ? "unanswered" : "taken";
}

function stateOf({ state, failure, orphaned, cancelled }: StoredTransfer): Transfer["state"] {
  if (state !== "declined") return state;
  if (failure === "nonce_used") return "unknown";
  return orphaned && !cancelled && failure !== "expired" ? "reverted" : "declined";
}

function summarize(transfer: StoredTransfer): Transfer {
  return { ...transfer, state: stateOf(transfer), order: orderOf(transfer.nonce) };
}
