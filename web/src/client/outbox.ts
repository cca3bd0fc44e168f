// The requests that a wallet has signed and not yet seen to their end, shared by all its tabs.
//
// Each request is stored under a name of its own. Tabs see each other's writes late, so with one list for all,
// a tab that updated one request could erase another that it had not seen yet.

import type { State } from "./activity";
import type { SignedForBase } from "./basenonces";
import type { Hash } from "./bytes";
import { KestrelError } from "./errors";
import type { Late, Missed } from "./missed";
import { forgiving, fromText, namesIn, type Store, toText } from "./store";
import type { Request } from "./transactions";

/** How long a tab waits for another, which may be frozen, to finish sending. */
const lockTimeoutMs = 15_000;

export interface Outgoing extends Request, Missed, Pick<Late, "letsBy">, Pick<SignedForBase, "fork" | "nonceSeenUsed"> {
  id: Hash;
  encoded: string;
  timeMs: number;
  /** It goes to the base chain's queue, not to the operator. */
  forced: boolean;
  /** Tells the retries of one sending from a new one: docs/protocol.md, sections 11 and 14.1. */
  attempt: bigint;
  tries: bigint;
  /** The latest answer from where it was sent. A follower's word is shown, but never stored. */
  state: State;
  failure?: string;
  /** Where the operator says that it ran. */
  position?: bigint;
  /** No burn below this index can be its own. */
  burnsFrom: bigint;
  /** A second sender has taken up this attempt, so neither can say that nothing arrived. */
  resent?: boolean;
  /**
   * The rider was told that it did not go through, so she may pay again. Its bytes are still valid, and
   * so its nonce goes to her next request, and to any repeat of it.
   * No later word from a gateway or a follower clears this.
   */
  replaceable?: boolean;
  /** She paid its payee again while the operator could not be asked about it. If it is lost, only she may send it again. */
  maybeRepeated?: boolean;
  /** It has stopped an order while the operator could not be asked about it. */
  doubted?: boolean;
  /** It was found elsewhere than where it was confirmed, and was marked as missed for that. */
  moved?: boolean;
  /** The confirmed request with its nonce that she has been warned of. */
  contested?: Hash;
  /** The base chain has shown that it can never run from now on: another request used its nonce, or it has expired. */
  cancelled?: boolean;
  /** It is out of the rider's sight, and kept only for its nonce. */
  dismissed?: boolean;
}

/** Whoever asks for a request, and may give up while the wallet is still asking the network for its nonce. */
export interface Sender {
  /** Called after the last wait, and before anything is signed. If it throws, nothing is sent. */
  checkStillWanted(): void;
  /** Whether the rider would see an error now. A warning that is given only once is kept until she would. */
  isWatching(): boolean;
  /** Called just before the request is stored. From then on it is seen through, whoever is waiting. */
  willSend(id: Hash): void;
}

export class Outbox {
  readonly #store: Store;

  constructor(
    private readonly strictStore: Store,
    private readonly prefix: string,
  ) {
    this.#store = forgiving(strictStore);
  }

  /** Newest first. */
  list(): Outgoing[] {
    const texts = namesIn(this.#store, this.prefix).map((name) => this.#store.getItem(name));
    const items = texts.filter((text) => text !== null).map(fromText<Outgoing>);
    return items.sort((a, b) => b.timeMs - a.timeMs);
  }

  /** Stores a new request. If this throws, the request must not be sent. */
  add(item: Outgoing): void {
    try {
      this.strictStore.setItem(this.prefix + item.id, toText(item));
    } catch (error) {
      throw new KestrelError("storage_failed", `nothing was sent, because it could not be stored: ${error}`);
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

  get(id: Hash): Outgoing | undefined {
    try {
      const text = this.#store.getItem(this.prefix + id);
      return text === null ? undefined : fromText(text);
    } catch {
      return undefined;
    }
  }

  /** Changes some fields of a request, and returns it. One that another tab has removed stays removed. */
  update(item: Outgoing, news: Partial<Outgoing>): Outgoing {
    const stored = this.get(item.id);
    const changed = { ...(stored ?? item), ...news };
    if (stored) this.#store.setItem(this.prefix + item.id, toText(changed));
    return changed;
  }

  remove(id: Hash): void {
    this.#store.removeItem(this.prefix + id);
  }

  /**
   * Waits until no other tab is choosing a nonce or sending, and returns the function that ends this tab's turn.
   * With no lock to be had, as without HTTPS, it goes ahead: of two requests with one nonce, one is declined.
   */
  lock(): Promise<() => void> {
    return new Promise((resolve) => {
      const goAhead = () => resolve(() => {});
      const locks = globalThis.navigator?.locks;
      if (!locks) return goAhead();
      const hold = () => new Promise<void>((release) => resolve(release));
      locks.request(this.prefix, { signal: AbortSignal.timeout(lockTimeoutMs) }, hold).catch(goAhead);
    });
  }
}
