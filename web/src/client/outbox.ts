// The requests that a wallet has signed and not yet seen to their end, shared by all its tabs.
//
// Each request is stored under a name of its own. Tabs see each other's writes late, so with one list for all,
// a tab that updated one request could erase another that it had not seen yet.

import type { State } from "./activity";
import type { Hash, Key } from "./bytes";
import type { Refusal } from "./putback";
import { forgiving, fromText, namesIn, storageFailed, type Store, toText } from "./store";
import type { Request } from "./transactions";

export interface StoredRequest extends Omit<Request, "from"> {
  id: Hash;
  /** To send it, take its bytes from `Purchases.release`. */
  encoded: string;
  /** Its order came with a link, or it is a ticket. Either way, no later purchase is taken for its next try. */
  bill?: boolean;
  /** Its expiry was named, and `tryAgain` keeps it. */
  deadline?: bigint;
  /** The tip when it was signed, unless its expiry is a lifetime after that. */
  signedAt?: bigint;
  /** The tip's, when it was signed. */
  fork?: bigint;
  isRefund?: boolean;
  /** She has said that no other device pays its order on the other layer. */
  isUnpaidElsewhere?: boolean;
  /** She has since signed another order to its payee, which may be the same purchase under a new bill. */
  overtaken?: boolean;
  mayBeReplaced?: boolean;
  /** Another payment may have taken its place, so it is sent no more until she says that she still owes it. */
  paused?: boolean;
  failure?: string;
  /** A block that a reorg took has had it, or may have. Another reorg can mine it, whatever a base node says now. */
  orphaned?: boolean;
  /** A base node has shown that its order is closed, whether by this request or not. */
  closed?: boolean;
  /** The base chain has shown that it can never run from now on, and nothing more will be learnt of it. */
  cancelled?: boolean;
  /** It is out of the rider's sight, and kept only for its order. */
  dismissed?: boolean;
}

/** The latest try of a payment, a withdrawal or a top-up. */
export interface Outgoing extends StoredRequest {
  from: Key;
  timeMs: number;
  /** It goes to the base chain's queue, not to the operator. */
  forced: boolean;
  /** It is for a gate to send. If the wallet sent it first, she would be charged and no gate would open. */
  ticket?: boolean;
  /** Tells the retries of one sending from a new one: docs/protocol.md, sections 11 and 14.1. */
  attempt: bigint;
  tries: bigint;
  /** The latest answer from where it was sent. A follower's word is shown, but never stored. */
  state: State;
  /** What another try of its order paid, once a base node has shown that. */
  paid?: bigint;
  /** Where the operator says that it ran. */
  position?: bigint;
  /** No burn below this index can be its own. */
  burnsFrom: bigint;
  /** A second sender has taken up this attempt, so neither can say that nothing arrived. */
  resent?: boolean;
  /**
   * The rider was told that it did not go through, so her next request to its payee is its order's next try.
   * No later word from a gateway or a follower clears this.
   */
  replaceable?: boolean;
}

export interface StoredTransfer extends StoredRequest {
  /** While it is "sending" it may or may not have arrived. Once it is "final", no reorg can reach its block. */
  state: "sending" | "sent" | "final" | "declined";
  /** At some time it was declined, or a reorg had taken it. */
  setBack?: boolean;
  /** A later transfer has a higher one. */
  rank: number;
  /** Of the block that last had it. If another has it now, a reorg took it, whoever has put it back. */
  height?: bigint;
  /** It is still being put back, though that has been refused. */
  refusal?: Refusal;
}

export { storageFailed };

export class Outbox<Item extends StoredRequest = Outgoing> {
  readonly #store: Store;

  constructor(
    private readonly strictStore: Store,
    private readonly prefix: string,
    private readonly rankOf: (item: Item) => number,
  ) {
    this.#store = forgiving(strictStore);
  }

  /** Newest first. */
  list(): Item[] {
    const texts = namesIn(this.#store, this.prefix).map((name) => this.#store.getItem(name));
    const items = texts.filter((text) => text !== null).map(fromText<Item>);
    return items.sort((a, b) => this.rankOf(b) - this.rankOf(a));
  }

  /** Stores a new request. If this throws, the request must not be sent. */
  add(item: Item): void {
    try {
      this.strictStore.setItem(this.prefix + item.id, toText(item));
    } catch (error) {
      throw storageFailed(error);
    }
  }

  /** Whether all that has been stored would now outlast a crash. Until it would, nothing may be sent. */
  async flush(): Promise<boolean> {
    try {
      await this.strictStore.flush?.();
      return true;
    } catch {
      return false;
    }
  }

  // The rest never throw: by the time that they are called the request may have taken effect.

  get(id: Hash): Item | undefined {
    try {
      const text = this.#store.getItem(this.prefix + id);
      return text === null ? undefined : fromText(text);
    } catch {
      return undefined;
    }
  }

  /**
   * Changes some fields of a request, and returns it. One that another tab has removed stays removed.
   * It writes only if something has changed, since a tab that writes can undo what another has just learnt.
   */
  update(item: Item, news: Partial<Item>): Item {
    const stored = this.get(item.id);
    const changed = { ...(stored ?? item), ...news };
    if (stored && toText(changed) !== toText(stored)) this.#store.setItem(this.prefix + item.id, toText(changed));
    return changed;
  }

  remove(id: Hash): void {
    this.#store.removeItem(this.prefix + id);
  }
}

export function storedTransfers(store: Store, chain: Hash, key: Key): Outbox<StoredTransfer> {
  return new Outbox(store, `kestrel.transfers.${chain}.${key}.`, ({ rank }) => rank);
}
