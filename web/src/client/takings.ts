// What others have paid an account since some time, by a follower's word. Top-ups and withdrawals are not takings.

import { type Key, sum } from "./bytes";
import type { Header } from "./chain";
import { codeOf, unless } from "./errors";
import type { Receipt } from "./gen/kestrel/v1/follower_pb";
import type { Network } from "./network";
import { isWellFormed } from "./receipts";

/** Most reads end within the first page. One that does not end within them all leaves out the rest. */
const pageSizes = [20, ...Array<number>(50).fill(1000)];

export interface Tally {
  total: bigint;
  count: number;
  /** There were more payments than could be read. */
  partial: boolean;
}

export class Takings {
  /** The tally of all that is below a position, which is final, and so is never read again. */
  #final = { below: 0n, total: 0n, count: 0, partial: false };
  /** Each read starts from the tally that the last one left, so they take turns. */
  #lastRead: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly network: Network,
    private readonly key: Key,
    readonly sinceMs: number,
  ) {}

  /** Adds up what is posted. `newest` has each payment that was not yet final at the last read, newest first. */
  read(tip: Header): Promise<Tally & { newest: Receipt[] }> {
    const reading = this.#lastRead.then(() => this.#read(tip));
    this.#lastRead = reading.catch(() => {});
    return reading;
  }

  async #read(tip: Header): Promise<Tally & { newest: Receipt[] }> {
    const { receipts, partial } = await this.#readNew();
    const tally = (some: Receipt[]): Tally => {
      const sales = some.filter((receipt) => this.#isSale(receipt));
      return {
        total: this.#final.total + sum(sales.map(({ amount }) => amount)),
        count: this.#final.count + sales.length,
        partial: this.#final.partial || partial,
      };
    };
    const answer = { ...tally(receipts), newest: receipts.filter((receipt) => this.#isSale(receipt)) };
    const final = receipts.filter(({ position }) => position! < tip.settled.position);
    if (final[0]) this.#final = { ...tally(final), below: final[0].position! + 1n };
    return answer;
  }

  #isSale({ kind, from, to, failure }: Receipt): boolean {
    return kind === "pay" && to === this.key && from !== this.key && !failure;
  }

  /** Gives undefined where the history ends, or lacks only what is older than the period. */
  async #readPage(cursor: string, limit: number) {
    const { key } = this;
    const { follower } = this.network.services;
    try {
      return await unless("unknown_account", follower.getHistory({ key, cursor, limit }));
    } catch (error) {
      if (codeOf(error) !== "pruned" || this.sinceMs < 1) throw error;
      // A follower refuses a statement of any period that it does not keep whole.
      await follower.getStatement({ key, fromMs: BigInt(Math.floor(this.sinceMs)), limit: 1 });
      return undefined;
    }
  }

  async #readNew(): Promise<{ receipts: Receipt[]; partial: boolean }> {
    const { network } = this;
    const receipts: Receipt[] = [];
    let cursor = "";
    for (const limit of pageSizes) {
      const page = await this.#readPage(cursor, limit);
      const listed = page?.receipts.slice(0, limit).filter(isWellFormed) ?? [];
      const unread = listed.filter(({ position = -1n }) => position >= this.#final.below);
      const times = await network.timesOf(unread.map(({ batchHeight = 0n }) => batchHeight));
      const recent = unread.filter(({ batchHeight = 0n }) => times.get(batchHeight)! >= this.sinceMs);
      receipts.push(...recent);
      if (!page?.cursor || recent.length < listed.length) return { receipts, partial: false };
      cursor = page.cursor;
    }
    return { receipts, partial: true };
  }
}
