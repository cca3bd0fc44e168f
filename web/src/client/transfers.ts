// Sends a key's base money to another base account. It calls only the base chain.
//
// A transfer is stored before it is sent, and from then on only those bytes are sent for it. It is kept until no
// reorg can reach it, and sent again if one takes it.

import { fromHex, type Hash, type Key, max, randomU64, toHex } from "./bytes";
import { deepestReorg, type Header } from "./chain";
import { classOf, codeOf, KestrelError } from "./errors";
import type { Signer } from "./keys";
import type { Network } from "./network";
import type { Sender } from "./outbox";
import { Saved, type Store } from "./store";
import { idOf, lifetime, signRequest } from "./transactions";

const maxTransfers = 32;

export interface Transfer {
  id: Hash;
  to: Key;
  amount: bigint;
  /** While it is "sending" it may or may not have arrived. Once it is "final", no reorg can reach its block. */
  state: "sending" | "sent" | "final" | "declined";
  /** The code, if it was declined. */
  failure?: string;
}

interface StoredTransfer extends Transfer {
  encoded: string;
  nonce: bigint;
  expiry: bigint;
}

export class Transfers {
  readonly #saved: Saved<StoredTransfer[]>;

  constructor(
    private readonly network: Network,
    private readonly signer: Signer,
    store: Store,
  ) {
    this.#saved = new Saved(store, `kestrel.transfers.${network.params.chain}.${signer.key}`, []);
  }

  /** The latest transfers from this browser, newest first. */
  list(): Transfer[] {
    return this.#saved.get();
  }

  /** What a transfer to a key costs on top of its amount, at most. */
  async feeTo(to: Key): Promise<bigint> {
    const { balance, nextNonce, opened } = await this.network.baseAccount(to);
    const { flat, opening } = this.network.params.fees;
    const hasAccount = opened || balance > 0n || nextNonce > 0n;
    return hasAccount ? flat : flat + opening;
  }

  /** It throws only if nothing was sent. Otherwise the answer says how far the transfer got. */
  async send(to: Key, amount: bigint, sender?: Sender): Promise<Transfer> {
    const tip = await this.network.tip();
    const { nextNonce } = await this.network.baseAccount(this.signer.key);
    sender?.checkStillWanted();
    const earlier = this.#saved.get();
    const underWay = earlier.filter(({ state }) => state === "sending" || state === "sent");
    if (underWay.length >= maxTransfers) throw new KestrelError("busy", "too many transfers are not yet final");

    // A declined transfer stays valid until its nonce is used, so this one takes that nonce if it can.
    const nonce = max(nextNonce, ...underWay.map((transfer) => transfer.nonce + 1n));
    const expiry = tip.height + lifetime;
    const request = { kind: "transfer", to, amount, nonce, expiry } as const;
    const encoded = signRequest(this.network.params.chain, this.signer, request);
    const id = idOf(encoded);
    const transfer: StoredTransfer = { id, to, amount, nonce, expiry, encoded: toHex(encoded), state: "sending" };

    const ended = earlier.filter((other) => !underWay.includes(other) && other.id !== id);
    const forgotten = ended.slice(maxTransfers - underWay.length - 1);
    sender?.willSend(id);
    this.#saved.set([transfer, ...earlier.filter((other) => other.id !== id && !forgotten.includes(other))]);
    return this.#submit(transfer);
  }

  /** Brings each transfer up to date, and sends again any that no block has. Call it about once a block. */
  async tend(): Promise<void> {
    const open = this.#saved.get().filter(({ state }) => state !== "final");
    if (open.length === 0) return;
    const tip = await this.network.tip();
    for (const transfer of open.reverse()) await this.#tend(transfer, tip);
  }

  async #tend(transfer: StoredTransfer, tip: Header): Promise<void> {
    // Whoever has seen a declined transfer can submit it later, so that too is looked for until it expires.
    const height = await this.network.find(transfer.id);
    if (height !== undefined) {
      this.#record(transfer, { state: tip.height >= height + deepestReorg ? "final" : "sent" });
    } else if (transfer.state !== "declined") {
      await this.#submit(transfer);
    } else if (tip.height > transfer.expiry + deepestReorg) {
      this.#saved.update((all) => all.filter(({ id }) => id !== transfer.id));
    }
  }

  async #submit(transfer: StoredTransfer): Promise<Transfer> {
    try {
      await this.network.submit(fromHex(transfer.encoded), { series: randomU64(), try: 0n });
      return this.#record(transfer, { state: "sent" });
    } catch (error) {
      if (classOf(error) !== "refused") return this.#record(transfer, { state: "sending" });
      return this.#record(transfer, { state: "declined", failure: codeOf(error) });
    }
  }

  #record(transfer: StoredTransfer, news: Pick<Transfer, "state" | "failure">): Transfer {
    const changed = { ...transfer, failure: undefined, ...news };
    try {
      this.#saved.update((all) => all.map((other) => (other.id === transfer.id ? changed : other)));
    } catch {
      // A full store changes nothing on the chain, and must not look like a refusal. The next `tend` learns it again.
    }
    return changed;
  }
}
