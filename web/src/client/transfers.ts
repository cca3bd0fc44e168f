// Sends a key's base money to another base account. It calls only the base chain.
//
// A transfer is stored before it is sent, and from then on only those bytes are sent for it. It is kept until no
// reorg can reach it, and sent again if one takes it. One that is declined is kept for as long as it could be charged,
// and its repeat takes its nonce. One that was sent again stops the next to its payee once, since she may have been told
// meanwhile that nothing came. Each is stored under a name of its own, for the same reason as in the outbox.
//
// Some browsers lose what is stored. So a transfer's expiry is one of a few, and signing is deterministic: the same
// order gives the same ID again, and a base node says whether a block has it (journal/bugs/N94-*.md).

import { reviewTurnedAway, type SignedForBase } from "./basenonces";
import { fromHex, type Hash, type Key, randomU64, toHex } from "./bytes";
import { deepestReorg, type Header } from "./chain";
import { classOf, codeOf, KestrelError } from "./errors";
import type { Signer } from "./keys";
import { type Late, type Missed, rearmAfter, stopAt, stopAtLate } from "./missed";
import type { Network } from "./network";
import { checkNoTwins, chooseBaseNonce, repeatedBy } from "./nonces";
import type { Sender } from "./outbox";
import { fromText, namesIn, Saved, type Store, toText } from "./store";
import { idOf, lifetime, signRequest } from "./transactions";

/** The most that may be under way, and the most that are listed once they have ended. */
const maxTransfers = 32;
const maxDeclined = 256;
/** How many of the key's latest nonces are looked at for a transfer whose record is lost. */
const noncesSearched = 8n;
/** Every expiry is a multiple of this. */
const expiryStep = lifetime / 2n;

export interface Transfer {
  id: Hash;
  to: Key;
  amount: bigint;
  /** While it is "sending" it may or may not have arrived. Once it is "final", no reorg can reach its block. */
  state: "sending" | "sent" | "final" | "declined";
  /** The code, if it was declined. */
  failure?: string;
  /** It was declined, and has expired, or another request has used its nonce for good. */
  cancelled?: boolean;
  /** At some time it was declined, or a reorg had taken it. */
  setBack?: boolean;
  /** She has seen that, and nothing has happened to it since. */
  dismissed?: boolean;
}

interface StoredTransfer extends Transfer, Missed, Pick<Late, "letsBy">, SignedForBase {
  encoded: string;
  expiry: bigint;
  /** A later transfer has a higher one. */
  rank: number;
  /** Of the block that last had it. If another has it now, a reorg took it, whoever has put it back. */
  height?: bigint;
}

/** A transfer that a block has, and of which this browser had no record. */
export class LostTransfer extends KestrelError {
  constructor(
    readonly id: Hash,
    readonly timeMs: number,
  ) {
    super("check_declined", "the same transfer has been made, and its record was lost");
  }
}

export class Transfers {
  readonly #prefix: string;
  /** An earlier build stored one list, with neither ranks, kinds nor marks. Nothing is added to it. */
  readonly #oldList: Saved<StoredTransfer[]>;

  constructor(
    private readonly network: Network,
    private readonly signer: Signer,
    private readonly store: Store,
  ) {
    const name = `kestrel.transfers.${network.params.chain}.${signer.key}`;
    this.#prefix = `${name}.`;
    this.#oldList = new Saved(store, name, []);
  }

  /** The latest transfers from this browser, newest first. */
  list(): Transfer[] {
    return this.#read();
  }

  /** Lets a transfer that had a setback leave her sight. It is kept for as long as it would have been. */
  dismiss(id: Hash): void {
    const transfer = this.#read().find((other) => other.id === id);
    if (transfer) this.#record(transfer, { dismissed: true });
  }

  /** What a transfer to a key costs on top of its amount, at most. */
  async feeTo(to: Key): Promise<bigint> {
    const { balance, nextNonce, opened } = await this.network.baseAccount(to);
    const { flat, opening } = this.network.params.fees;
    const hasAccount = opened || balance > 0n || nextNonce > 0n;
    return hasAccount ? flat : flat + opening;
  }

  /** Looks for a transfer that `send` would stop at, and takes it up. */
  async findLost(to: Key, amount: bigint): Promise<LostTransfer | undefined> {
    if (!this.store.mayForget) return undefined;
    const tip = await this.network.tip();
    const { nextNonce } = await this.network.baseAccount(this.signer.key);
    return this.#findLost(to, amount, nextNonce, tip);
  }

  /** It throws only if nothing was sent. Otherwise the answer says how far the transfer got. */
  async send(to: Key, amount: bigint, sender?: Sender): Promise<Transfer> {
    await this.store.flush?.().catch((error) => {
      throw new KestrelError("storage_failed", `nothing was sent, because it could not be stored: ${error}`);
    });
    const tip = await this.network.tip();
    const { nextNonce } = await this.network.baseAccount(this.signer.key);
    // A lost one that no block had by then has this very nonce.
    const lost = await this.#findLost(to, amount, nextNonce, tip);
    if (lost) throw lost;
    // Her payee may have told her of a reorg that no poll has shown.
    const unsettled = this.#read().filter((other) => other.to === to && other.state === "sent");
    await Promise.all(unsettled.map((other) => this.#tend(other, tip)));
    const charged = await this.#reviewDeclined(tip);
    sender?.checkStillWanted();
    const earlier = this.#read();
    const underWay = earlier.filter(({ state }) => state === "sending" || state === "sent");
    const declined = earlier.filter(({ replaceable }) => replaceable);
    if (underWay.length >= maxTransfers || declined.length >= maxDeclined) {
      throw new KestrelError("busy", "too many transfers are not yet final");
    }

    const wanted = { kind: "transfer", to, amount } as const;
    const late = repeatedBy(wanted, earlier).filter(({ id }) => charged.includes(id));
    const missed = earlier.filter((other) => other.to === to && other.missed);
    if (missed.some(({ state }) => state === "sending")) {
      throw new KestrelError("must_wait", "a transfer that a reorg took is being sent again");
    }
    const warnAgain = sender !== undefined && !sender.isWatching();
    const lateStop = stopAtLate(wanted, late);
    for (const [transfer, news] of lateStop) {
      this.#record(transfer, { ...(warnAgain ? {} : news), state: "sent", failure: undefined, dismissed: false });
    }
    if (lateStop.length > 0) throw new KestrelError("check_declined", "a declined transfer has been charged after all");
    const stop = stopAt(amount, missed);
    for (const [transfer, news] of stop) this.#record(transfer, { ...(warnAgain ? {} : news), dismissed: false });
    if (stop.length > 0) throw new KestrelError("check_resent", "a transfer that a reorg took has been sent again");

    const signed = earlier.map((other) => (late.includes(other) ? { ...other, replaceable: false } : other));
    checkNoTwins(wanted, signed);
    const request = { ...wanted, nonce: chooseBaseNonce(wanted, signed, nextNonce), expiry: expiryAt(tip.height) };
    const encoded = signRequest(this.network.params.chain, this.signer, request);
    const id = idOf(encoded);
    if (earlier.some((other) => other.id === id && other.state !== "declined")) {
      throw new KestrelError("must_wait", "these bytes are an earlier transfer's");
    }
    const rank = Math.max(0, earlier[0]?.rank ?? 0) + 1;
    const transfer: StoredTransfer = { ...request, id, encoded: toHex(encoded), state: "sending", rank };
    transfer.nonceSeenUsed = earlier.find((other) => other.id === id)?.nonceSeenUsed; // or its wait would begin again

    const others = earlier.filter((other) => other.id !== id);
    for (const [other, news] of rearmAfter(wanted, others)) this.#record(other, news);
    const isGuarded = ({ replaceable, missed, expiry }: StoredTransfer) =>
      replaceable || (missed && expiry >= tip.height);
    const forgotten = others.filter((other) => !underWay.includes(other) && !isGuarded(other)).slice(maxTransfers);
    for (const other of forgotten) this.#remove(other.id);
    sender?.willSend(id);
    this.store.setItem(this.#prefix + id, toText(transfer));
    return this.#submit(transfer, tip);
  }

  /** Brings each transfer up to date, and sends again any that no block has. Call it about once a block. */
  async tend(): Promise<void> {
    const isOpen = ({ state, replaceable, cancelled }: StoredTransfer) =>
      (state !== "final" && !cancelled) || replaceable;
    if (!this.#read().some(isOpen)) return;
    const tip = await this.network.tip();
    await this.#reviewDeclined(tip);
    for (const transfer of this.#read().filter(isOpen).reverse()) await this.#tend(transfer, tip);
  }

  /** Asks for the ID that this order would have had under each late nonce with no record. No signature leaves the page. */
  async #findLost(to: Key, amount: bigint, nextNonce: bigint, tip: Header): Promise<LostTransfer | undefined> {
    if (!this.store.mayForget) return undefined;
    const recorded = new Set(
      this.#read()
        .filter(({ state }) => state !== "declined")
        .map(({ nonce }) => nonce),
    );
    const latest = expiryAt(tip.height);
    const expiries = [latest, latest - expiryStep, latest - lifetime].filter((expiry) => expiry >= lifetime);
    let looked = false;
    for (let nonce = nextNonce - 1n; nonce >= 0n && nonce >= nextNonce - noncesSearched; nonce--) {
      if (recorded.has(nonce)) continue;
      for (const expiry of expiries) {
        const request = { kind: "transfer", to, amount, nonce, expiry } as const;
        const encoded = signRequest(this.network.params.chain, this.signer, request);
        const id = idOf(encoded);
        const isKnown = () => this.#read().some((other) => other.id === id);
        if (isKnown()) continue;
        looked = true;
        const height = await this.network.find(id);
        if (height === undefined) continue;
        const { timeMs } = await this.network.header(height);
        if (isKnown()) continue; // it is another tab's
        const rank = Math.max(0, this.#read()[0]?.rank ?? 0) + 1;
        const transfer: StoredTransfer = { ...request, id, encoded: toHex(encoded), state: "sent", rank, height };
        this.store.setItem(this.#prefix + id, toText(transfer));
        return new LostTransfer(id, timeMs);
      }
    }
    if (looked && (await this.network.tip()).fork !== tip.fork) {
      throw new KestrelError("unavailable", "a reorg may have hidden an earlier transfer");
    }
    return undefined;
  }

  /** Newest first. */
  #read(): StoredTransfer[] {
    const texts = namesIn(this.store, this.#prefix).map((name) => this.store.getItem(name));
    const stored = texts.filter((text) => text !== null).map(fromText<StoredTransfer>);
    const old = this.#oldList.get().map((transfer, i): StoredTransfer => {
      return { replaceable: transfer.state === "declined", ...transfer, kind: "transfer", rank: -i };
    });
    const unchanged = old.filter(({ id }) => !stored.some((transfer) => transfer.id === id));
    return [...stored, ...unchanged].sort((a, b) => b.rank - a.rank);
  }

  #remove(id: Hash): void {
    const old = this.#oldList.get();
    if (old.some((transfer) => transfer.id === id)) this.#oldList.set(old.filter((transfer) => transfer.id !== id));
    this.store.removeItem(this.#prefix + id);
  }

  /** Frees the nonces of the declined transfers that can never be charged. Returns those that have been after all. */
  async #reviewDeclined(tip: Header): Promise<Hash[]> {
    const reviews = await reviewTurnedAway(this.network, this.signer.key, this.#read(), tip);
    for (const { item, fate, nonceSeenUsed } of reviews) {
      this.#record(item, fate === "void" ? { replaceable: false, cancelled: true } : { nonceSeenUsed });
    }
    return reviews.filter(({ fate }) => fate === "charged").map(({ item }) => item.id);
  }

  async #tend(transfer: StoredTransfer, tip: Header): Promise<void> {
    // Whoever has seen a declined transfer can submit it later, so that too is looked for until it expires.
    const height = await this.network.find(transfer.id);
    const expired = tip.height > transfer.expiry + deepestReorg;
    const missed = { missed: true, lets: undefined, setBack: true, dismissed: false };
    if (height !== undefined) {
      if (height !== (transfer.height ?? height)) this.#record(transfer, missed);
      if (transfer.state === "declined") this.#record(transfer, { dismissed: false });
      const state = tip.height >= height + deepestReorg ? "final" : "sent";
      this.#record(transfer, { state, failure: undefined, height });
      if (expired) this.#record(transfer, { replaceable: false });
    } else if (transfer.state !== "declined") {
      if (transfer.state === "sent") this.#record(transfer, missed);
      await this.#submit(transfer, tip);
    } else if (expired) {
      this.#record(transfer, { replaceable: false, cancelled: true }); // it stays listed: she may not have seen it yet
    }
  }

  async #submit(transfer: StoredTransfer, { fork }: Header): Promise<Transfer> {
    try {
      await this.store.flush?.();
    } catch {
      // Another tab may send it, and this one tries again at each `tend`, so it is not declined.
      return this.#record(transfer, { state: "sending", failure: undefined });
    }
    try {
      const height = await this.network.submit(fromHex(transfer.encoded), { series: randomU64(), try: 0n });
      return this.#record(transfer, { state: "sent", failure: undefined, height });
    } catch (error) {
      if (classOf(error) !== "refused") return this.#record(transfer, { state: "sending", failure: undefined });
      const marks = { replaceable: true, missed: false, setBack: true, dismissed: false, height: undefined };
      return this.#record(transfer, { state: "declined", failure: codeOf(error), fork, ...marks });
    }
  }

  /** It writes only what has changed, since a tab that writes can undo what another has just learnt. */
  #record(transfer: StoredTransfer, news: Partial<StoredTransfer>): Transfer {
    try {
      const before = this.#read().find(({ id }) => id === transfer.id);
      const after = toText({ ...before, ...news });
      if (before && after !== toText(before)) this.store.setItem(this.#prefix + transfer.id, after);
    } catch {
      // A full store changes nothing on the chain, and must not look like a refusal. The next `tend` learns it again.
    }
    return { ...transfer, ...news };
  }
}

/** The latest of the few expiries that is within a lifetime. */
function expiryAt(height: bigint): bigint {
  return height - (height % expiryStep) + lifetime;
}
