// Pays, tops up and withdraws for one key.
//
// A request is stored before it is sent, and from then on only those bytes are ever sent for it. So a lost
// answer or a closed page cannot charge anyone twice. It stays in the outbox until nothing can change it.

import { type Activity, depthOf, describe, isProcessed, type State } from "./account";
import { fromHex, type Hash, type Key, max, randomU64, toHex } from "./bytes";
import { deepestReorg, type Header } from "./chain";
import { classOf, codeOf, KestrelError, unless } from "./errors";
import type { Receipt } from "./gen/kestrel/v1/follower_pb";
import type { Signer } from "./keys";
import { briefly, type Network } from "./network";
import { sleep } from "./rpc";
import { Saved, type Store } from "./store";
import { burns, idOf, lifetime, type Request, signRequest } from "./transactions";

const maxOutbox = 256;
/** A sequencer's failover is over well within these pauses between tries. */
const retryPausesMs = [200, 500, 1000];
/**
 * The highest nonce that is taken without proof. An operator that could choose any would have the rider
 * use up the last ones, and let the window slide past all below: then she could never force a payment again.
 */
const mostBelieved = 1n << 62n;

interface Outgoing extends Request {
  id: Hash;
  encoded: string;
  timeMs: number;
  /** It goes to the base chain's queue, not to the operator. */
  forced: boolean;
  /** Tells the retries of one sending from a new one: docs/protocol.md, sections 11 and 14.1. */
  attempt: bigint;
  tries: bigint;
  state: State;
  failure?: string;
}

export class Wallet {
  readonly #outbox: Saved<Outgoing[]>;
  readonly #sending = new Set<Hash>();

  constructor(
    private readonly network: Network,
    private readonly signer: Signer,
    store: Store,
  ) {
    this.#outbox = new Saved(store, `kestrel.outbox.${network.params.chain}.${signer.key}`, []);
  }

  // These three throw only if nothing was signed. Otherwise the answer says how far the request got.

  pay(to: Key, amount: bigint): Promise<Activity> {
    return this.#order("pay", to, amount);
  }

  /** Moves money from the key's base account to its rollup account, which takes 64 blocks and costs the fees. */
  topUp(amount: bigint): Promise<Activity> {
    return this.#order("deposit", this.signer.key, amount);
  }

  /** Burns money, which `tend` claims for the key's base account once the burn is final. */
  withdraw(amount: bigint): Promise<Activity> {
    return this.#order("burn", this.signer.key, amount);
  }

  /** Sends the same bytes again: if `forced`, through the base chain, where the operator cannot ignore them. */
  async sendAgain(id: Hash, forced = false): Promise<Activity> {
    const item = this.#find(id);
    const renewed = item.state === "sending" ? {} : { attempt: randomU64(), tries: 0n };
    this.#change(id, { ...renewed, state: "sending", failure: undefined, forced: item.forced || forced });
    return this.#send(id, item.state === "sending");
  }

  /** Forgets a request. If it takes effect after all, it shows in the account's history. */
  forget(id: Hash): void {
    this.#outbox.update((items) => items.filter((item) => item.id !== id));
  }

  /** Says where each request in the outbox stands, newest first, and sends whatever they need next. */
  async tend(tip: Header): Promise<Activity[]> {
    const items = this.#outbox.get();
    if (items.length === 0) return [];
    const { receipts } = await this.network.services.follower.getStatus({ ids: items.map((item) => item.id) });
    return Promise.all(items.map((item, i) => this.#tend(item, receipts[i]!, tip)));
  }

  /** Claims those of the listed burns that are final. */
  async collect(activity: Activity[]): Promise<void> {
    const due = activity.filter(({ kind, state }) => burns(kind) && state === "final");
    await this.network.collect(await this.network.claimsOf(due.map(({ id }) => id)));
  }

  async #order(kind: Request["kind"], to: Key, amount: bigint): Promise<Activity> {
    const tip = await this.network.tip();
    const onBase = kind === "deposit";
    const reported = await this.#reportedNonce(onBase, tip);
    const items = this.#outbox.get();
    if (items.length >= maxOutbox) throw new KestrelError("busy", "too many requests are not yet final");
    // A declined request stays valid until its nonce is used, so the next one takes that nonce on purpose.
    const live = items.filter((item) => (item.kind === "deposit") === onBase && item.state !== "declined");
    const nonce = max(reported, ...live.map((item) => item.nonce + 1n));
    const request = { kind, from: this.signer.key, to, amount, nonce, expiry: tip.height + lifetime };
    const encoded = signRequest(this.network.params.chain, this.signer, request);
    const id = idOf(encoded);
    const sending = { forced: onBase, attempt: randomU64(), tries: 0n, state: "sending" } as const;
    const item = { ...request, ...sending, id, encoded: toHex(encoded), timeMs: Date.now() };
    this.#outbox.set([item, ...items.filter((other) => other.id !== id)]);
    return this.#send(id, false);
  }

  async #reportedNonce(onBase: boolean, tip: Header): Promise<bigint> {
    const { key } = this.signer;
    if (onBase) return (await this.network.baseAccount(key)).nextNonce;
    const confirmed = await this.network.services.gateway.getConfirmedAccount({ key }, briefly).catch(() => undefined);
    const reported = (confirmed ?? (await this.network.account(key, tip)).posted)?.nextNonce ?? 0n;
    if (reported <= mostBelieved) return reported;
    return max(mostBelieved, (await this.network.account(key, tip)).final?.nextNonce ?? 0n);
  }

  /** Tries a few times. A request is called unsent only if no try, now or before, can have arrived. */
  async #send(id: Hash, mayHaveArrived: boolean): Promise<Activity> {
    this.#sending.add(id);
    try {
      for (const pauseMs of [0, ...retryPausesMs]) {
        await sleep(pauseMs);
        try {
          return this.#change(id, { state: await this.#deliver(this.#find(id)) });
        } catch (error) {
          if (classOf(error) === "refused") return this.#change(id, { state: "declined", failure: codeOf(error) });
          mayHaveArrived ||= classOf(error) === "unknown";
        }
      }
      return this.#change(id, { state: mayHaveArrived ? "sending" : "unsent" });
    } finally {
      this.#sending.delete(id);
    }
  }

  async #deliver({ id, encoded, forced, attempt, tries }: Outgoing): Promise<State> {
    if (!forced) {
      await this.network.services.gateway.pay({ request: fromHex(encoded), attempt }, briefly);
      return "confirmed";
    }
    this.#change(id, { tries: tries + 1n });
    await this.network.submit(fromHex(encoded), { series: attempt, try: tries });
    return "queued";
  }

  async #tend(item: Outgoing, receipt: Receipt, tip: Header): Promise<Activity> {
    // A failure at a gate does not decide a request that has since been forced.
    if (isProcessed(receipt) && !(receipt.failure && item.forced && receipt.queueHeight === undefined)) {
      return this.#processed(item, describe(receipt, tip, item.timeMs));
    }
    if (this.#sending.has(item.id)) return summarize(item);
    if (item.state !== "queued" && item.expiry < tip.settled.clock) {
      this.forget(item.id); // it can never take effect now
      return { ...summarize(item), state: "declined", failure: "expired" };
    }
    if (item.state === "sending") {
      // Not awaited, so that a silent operator does not hold up news of the rest.
      this.#send(item.id, true).catch(() => {});
      return summarize(item);
    }
    return item.forced ? this.#followQueue(item, tip) : this.#followOperator(item);
  }

  #processed(item: Outgoing, activity: Activity): Activity {
    const { state, depth, failure } = activity;
    const settled = item.kind === "burn" ? state === "claimed" && depth >= deepestReorg : state === "final";
    if (settled) this.forget(item.id);
    // If a reorg takes the batch, the request is back where it was just before.
    else this.#news(item, item.forced ? "queued" : failure ? "declined" : "confirmed", failure);
    return activity;
  }

  async #followQueue(item: Outgoing, tip: Header): Promise<Activity> {
    const entry = await this.network.find(item.id);
    if (entry === undefined) return item.state === "queued" ? this.#news(item, "reverted") : summarize(item);
    await this.network.fallBack(entry, tip);
    return { ...this.#news(item, "queued"), depth: depthOf(entry, tip) };
  }

  async #followOperator(item: Outgoing): Promise<Activity> {
    if (item.state !== "confirmed" && item.state !== "dropped") return summarize(item);
    const question = this.network.services.gateway.getConfirmation({ id: item.id }, briefly);
    const answer = await unless("not_found", question).catch(() => "silence" as const);
    if (answer === "silence") return summarize(item);
    if (answer) return this.#news(item, answer.dropped ? "dropped" : "confirmed", answer.dropped);
    // The operator has lost a confirmation (P7), and the payee was told that it holds. Send it again.
    return item.state === "confirmed" ? this.#news(item, "sending") : summarize(item);
  }

  /** Records what was learnt about an item, unless it has been sent again while the question was out. */
  #news(item: Outgoing, state: State, failure?: string): Activity {
    // Most polls bring no news, and touching the store for each item would cost the square of their number.
    if (state === item.state && (failure || "") === (item.failure || "")) return summarize(item);
    const now = this.#outbox.get().find(({ id }) => id === item.id);
    const unchanged = now?.state === item.state && now.attempt === item.attempt;
    return unchanged ? this.#change(item.id, { state, failure }) : summarize(now ?? item);
  }

  #find(id: Hash): Outgoing {
    const item = this.#outbox.get().find((item) => item.id === id);
    if (!item) throw new KestrelError("not_found", "the request is no longer in the outbox");
    return item;
  }

  #change(id: Hash, news: Partial<Outgoing>): Activity {
    this.#outbox.update((items) => items.map((item) => (item.id === id ? { ...item, ...news } : item)));
    return summarize(this.#find(id));
  }
}

function summarize({ id, kind, from, to, amount, state, failure, timeMs }: Outgoing): Activity {
  return { id, kind, from, to, amount, state, failure, timeMs, depth: 0n };
}
