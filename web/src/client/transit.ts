// Reads a key's money that is in no balance: its entries in the queue, and the burns that pay it.
// It calls only the base chain, so it finds the same whichever device sent them, and with no operator.

import type { Activity } from "./activity";
import { concat, fromHex, type Hash, type Key, max, Reader, sum } from "./bytes";
import type { Header } from "./chain";
import type { GetQueueResponse, QueueCut } from "./gen/kestrel/v1/base_pb";
import type { Network } from "./network";
import { orderOf } from "./orders";
import { type Burn, decodeRequest, idOf, readBurn } from "./transactions";

const requestBodySize = 155;
/** It does not search a longer queue, so that a crowd which is leaving does not keep base nodes busy with that. */
const longestQueue = 25_000n;
const maxQueuePages = 64;
/** The pages of the burn log that one look searches. Most need only the first, and a relay charges by their size. */
const logPages = [128, 1024, 1024];
/** Likewise for the final burns that pay the key. */
const finalPages = [8, 64, 64, 64];

export interface Entry extends Pick<Activity, "id" | "kind" | "from" | "to" | "amount" | "order" | "timeMs"> {
  height: bigint;
  /** It is known of those that were read from the queue. */
  expiry?: bigint;
}

export interface Transit {
  /** The entries from or to the key that are not final, oldest first. */
  entries: Entry[];
  /** The burns to it that a base node has executed, and that are not final. */
  burns: Burn[];
  /** What final burns have yet to pay it. */
  unclaimed: bigint;
  /** The newest block whose burns are final. */
  finalHeight: bigint;
  /** Whether every search got to its end. If not, there may be more. */
  isWhole: boolean;
}

export class TransitReader {
  /** The key's entries up to a tip. Each block of a fork is searched once. */
  #searched?: { tip: Header; entries: Entry[] };

  constructor(
    private readonly network: Network,
    private readonly key: Key,
  ) {}

  /** A node's failure is not thrown. It makes the answer less than whole. */
  async read(tip: Header): Promise<Transit> {
    const unread = { burns: [], unclaimed: 0n, finalHeight: tip.settled.height, isWhole: false };
    const [entries, burns] = await Promise.all([
      this.readQueue(tip).catch(() => undefined),
      this.#readBurns().catch(() => unread),
    ]);
    return { ...burns, entries: entries ?? this.#known(tip), isWhole: burns.isWhole && entries !== undefined };
  }

  #known(tip: Header): Entry[] {
    if (this.#searched?.tip.fork !== tip.fork) return [];
    return this.#searched.entries.filter(({ height }) => tip.settled.clock < height && height <= tip.height);
  }

  /** The entries alone, or undefined if the queue is too long to search. */
  async readQueue(tip: Header): Promise<Entry[] | undefined> {
    const before = this.#searched?.tip.fork === tip.fork ? this.#searched.tip : undefined;
    const entries = this.#known(tip);
    if (tip.queueLength > (before?.queueLength ?? 0n)) {
      if (isCrowded(tip)) return undefined;
      const after = max(before?.height ?? 0n, tip.settled.clock, tip.settled.height - this.network.params.deadline);
      const added = await searchQueue(this.network, this.key, after + 1n, tip.height);
      if (!added) return undefined;
      entries.push(...added);
    }
    this.#searched = { tip, entries };
    return entries;
  }

  /** The log is read from where the final burns ended, so that one which becomes final meanwhile is in one of the two. */
  async #readBurns(): Promise<Omit<Transit, "entries">> {
    const { network, key: recipient } = this;
    let settled: Header["settled"] | undefined;
    let unclaimed = 0n;
    let nextFinal: bigint | undefined = 0n;
    for (const limit of finalPages) {
      if (nextFinal === undefined) break;
      const page = await network.burnsFor(recipient, nextFinal, limit);
      const end = (settled ??= page.tip.settled).burns;
      const unpaid = page.burns.filter(({ paidHeight, claim }) => paidHeight === 0n && claim.proof.index < end);
      unclaimed += sum(unpaid.map(({ claim }) => claim.amount));
      nextFinal = page.next;
    }

    const burns: Burn[] = [];
    let fromIndex: bigint | undefined = settled!.burns;
    for (const limit of logPages) {
      if (fromIndex === undefined) break;
      const request: { recipient: Key; fromIndex: bigint; limit: number } = { recipient, fromIndex, limit };
      const page = await network.services.base.getBurnLog(request);
      for (const read = new Reader(page.burns); read.left > 0;) burns.push(readBurn(read));
      fromIndex = page.nextIndex;
    }
    return {
      burns: burns.filter((burn) => burn.recipient === recipient),
      unclaimed,
      finalHeight: settled!.height,
      isWhole: nextFinal === undefined && fromIndex === undefined,
    };
  }
}

export function isCrowded(tip: Header): boolean {
  return tip.queueLength - tip.processed > longestQueue;
}

/** The entries from or to a key in some blocks, or undefined if those have too many to search. */
export async function searchQueue(
  network: Network,
  key: Key,
  fromHeight: bigint,
  toHeight: bigint,
): Promise<Entry[] | undefined> {
  const found: Omit<Entry, "timeMs">[] = [];
  let resume: QueueCut | undefined;
  for (let pages = 0; fromHeight <= toHeight; pages++) {
    if (pages === maxQueuePages) return undefined;
    const page: GetQueueResponse = await network.services.base.getQueue({ key, fromHeight, toHeight, resume });
    // A node that has yet to be upgraded sends everyone's.
    found.push(...decodeEntries(network.params.chain, page.entries).filter(({ from, to }) => [from, to].includes(key)));
    [fromHeight, resume] = [page.toHeight + 1n, page.cut];
  }
  const times = await network.timesOf(found.map(({ height }) => height));
  return found.map((entry) => ({ ...entry, timeMs: times.get(entry.height)! }));
}

function decodeEntries(chain: Hash, encoded: Uint8Array): Omit<Entry, "timeMs">[] {
  const entries = [];
  for (const read = new Reader(encoded); read.left > 0;) {
    const height = read.u64();
    const request = concat(fromHex(chain), read.bytes(requestBodySize));
    const { kind, from, to, amount, nonce, expiry } = decodeRequest(chain, request);
    const order = kind === "exit" ? undefined : orderOf(nonce);
    entries.push({ id: idOf(request), kind, from, to, amount, order, height, expiry });
  }
  return entries;
}
