// The purchases that a key has signed and not yet seen to their end, shared by all its tabs. Each has one record, under
// a name of its own, which changes only by `step`, and only while no other tab has the turn.

import type { Hash, Key } from "./bytes";
import { KestrelError } from "./errors";
import type { Order } from "./orders";
import { type Action, type Event, is, isSettled, type Purchase, step } from "./purchase";
import { readReleased } from "./released";
import { forgiving, fromText, namesIn, storageFailed, type Store, toText } from "./store";
import type { Signed } from "./transactions";

const maxRecords = 256;

export interface OrderRecord {
  /** Its order, in decimal. One that a release stored has its request's ID, since several could share a plain nonce. */
  name: string;
  order: Order;
  purchase: Purchase;
  /** One for each of the purchase's tries. */
  signed: Signed[];
  /** When she last pressed, and the height then. */
  timeMs: number;
  height: bigint;
  /** Tells the retries of one sending from a new one: docs/protocol.md, section 14.1. */
  attempt: bigint;
  /** Where it is said to have run. */
  position?: bigint;
  /** What the operator last said with its confirmation. */
  guaranteed?: boolean;
  /** The first block in which a follower said that it was paid, since the last reorg. */
  claim?: { height: bigint; fork: bigint };
  /** No burn below this index can be its own. */
  burnsFrom: bigint;
  /** Its expiry was named, and later tries keep it. */
  deadline?: bigint;
  /** The order of the sale that it refunds. */
  sale?: Order;
  /** It is for a gate to send. If the wallet sent it first, she would be charged and no gate would open. */
  isTicket?: boolean;
  /** Its newest try is sent at every look, for as long as it gets no verdict. */
  isRetried?: boolean;
  /** It is out of her sight, unless it is charged after all. */
  isDismissed?: boolean;
}

export class Outbox {
  readonly #store: Store;
  readonly #account: string;
  readonly #prefix: string;

  constructor(
    private readonly strictStore: Store,
    private readonly chain: Hash,
    key: Key,
  ) {
    this.#store = forgiving(strictStore);
    this.#account = `${chain}.${key}`;
    this.#prefix = `kestrel.order.${this.#account}.`;
  }

  /** Newest first. */
  list(): OrderRecord[] {
    const records = namesIn(this.#store, this.#prefix).flatMap((name) => this.#read(name) ?? []);
    return [...records, ...this.#released()].sort((a, b) => b.timeMs - a.timeMs);
  }

  /** The record of which a request is a try, or the payment. */
  find(id: Hash): OrderRecord | undefined {
    return this.list().find(
      ({ signed, purchase }) => signed.some((one) => one.id === id) || purchase.payment?.id === id,
    );
  }

  /** Runs some work while no other tab has a turn of this name. */
  async inTurn<Answer>(work: () => Answer | Promise<Answer>, name = "outbox"): Promise<Answer> {
    const turn = await this.strictStore.takeTurn?.(`kestrel.${name}.${this.#account}.`);
    try {
      return await work();
    } finally {
      turn?.end();
    }
  }

  /** Stores a press, and returns once no crash can lose it. If this throws, nothing may be sent. */
  async put(record: OrderRecord, before?: OrderRecord): Promise<void> {
    if (!before) this.#makeRoom();
    try {
      this.strictStore.setItem(this.#prefix + record.name, toText(record));
      this.#write(record); // over whatever the store had failed to write
      await this.strictStore.flush?.();
    } catch (error) {
      if (before) this.#write(before);
      else this.remove(record);
      throw storageFailed(error);
    }
  }

  // The rest never throw: by the time that they are called the request may have taken effect.

  /**
   * Steps a record through some events, stores it with some more news, and returns it with the actions. One that another
   * tab has removed stays removed. `isStale` is given the record as it is now, and can call the whole change off.
   */
  async apply(
    known: OrderRecord,
    events: Event[],
    news: Partial<OrderRecord> = {},
    isStale: (now: OrderRecord) => boolean = () => false,
  ): Promise<[OrderRecord, Action[]]> {
    return this.inTurn(() => {
      const stored = this.get(known);
      if (stored && isStale(stored)) return [stored, []];
      const [record, actions] = stepAll({ ...(stored ?? known), ...news }, events);
      if (stored && toText(record) !== toText(stored)) this.#write(record);
      return [record, actions];
    });
  }

  /** A record as it is now. */
  get({ name }: OrderRecord): OrderRecord | undefined {
    try {
      return this.#read(this.#prefix + name) ?? this.#released().find((record) => record.name === name);
    } catch {
      return undefined;
    }
  }

  dismiss(record: OrderRecord): void {
    this.#write({ ...record, isDismissed: true });
  }

  remove({ name }: OrderRecord): void {
    this.#removeReleased(name);
    this.#store.removeItem(this.#prefix + name);
  }

  #read(name: string): OrderRecord | undefined {
    const text = this.#store.getItem(name);
    return text === null ? undefined : fromText(text);
  }

  #write(record: OrderRecord): void {
    this.#store.setItem(this.#prefix + record.name, toText(record));
    this.#removeReleased(record.name);
  }

  /** What a release stored stays where it is until it first changes. */
  #released(): OrderRecord[] {
    return ["outbox", "transfers"]
      .flatMap((list) => namesIn(this.#store, `kestrel.${list}.${this.#account}.`))
      .flatMap((name) => this.#store.getItem(name) ?? [])
      .map((text) => readReleased(this.chain, text))
      .filter(({ name }) => this.#store.getItem(this.#prefix + name) === null);
  }

  #removeReleased(id: string): void {
    for (const list of ["outbox", "transfers"]) this.#store.removeItem(`kestrel.${list}.${this.#account}.${id}`);
  }

  /** What has ended is kept only to be seen, and so must not keep her from paying. */
  #makeRoom(): void {
    const all = this.list();
    if (all.length < maxRecords) return;
    const mustBeClaimed = (p: Purchase) => p.kind === "burn" && is(p, "paid");
    const hasEnded = ({ purchase: p }: OrderRecord) => is(p, "lapsed") || (isSettled(p) && !mustBeClaimed(p));
    const spare = all.findLast(hasEnded) ?? all.findLast(({ purchase }) => is(purchase, "refused"));
    if (!spare) throw new KestrelError("busy", "too many requests are not yet final");
    this.remove(spare);
  }
}

export function stepAll(record: OrderRecord, events: Event[]): [OrderRecord, Action[]] {
  let { purchase } = record;
  const actions: Action[] = [];
  for (const event of events) {
    const [next, action] = step(purchase, event);
    purchase = next;
    actions.push(action);
  }
  return [{ ...record, purchase }, actions];
}
