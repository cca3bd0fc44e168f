// A payee who has seen nothing come gives her another bill, which she may pay on any device and in any way. So a request
// that is about to be sent unasked first looks for such a payment. `Purchases.release` sees to that.

import { readPaymentsAfter } from "./account";
import { BlockSearch } from "./audit";
import { type Hash, type Key, max } from "./bytes";
import { deepestReorg, type Header } from "./chain";
import { unless } from "./errors";
import { briefly, type Network } from "./network";
import { orderOf } from "./orders";
import type { StoredRequest } from "./outbox";
import type { Outcome } from "./receipts";
import { lifetime } from "./transactions";

/** The failure of a request that waits because such a payment cannot be ruled out. It may have gone through all the same. */
export const replacementUnknown = "replacement_unknown";

/** Too short for her to be given another bill and pay it, and long enough for the tries that outlast a failover. */
const freshMs = 5000;
/** How long a press may take to reach its first try. The checks before that wait for nodes which may all be silent. */
const pressMs = 60_000;

/** Finds the keys of her other phones, which may pay for the same purchase. */
export type OtherKeys = () => Promise<Key[]>;

/** It goes by the wall clock, since timers stand still while a phone sleeps. */
function isWithin(ms: number, sinceMs: number): boolean {
  return Math.abs(Date.now() - sinceMs) <= ms;
}

/** She has just asked for a sending. A try that comes much later, as on a phone that was locked, is unasked. */
export class Press {
  readonly #atMs = Date.now();
  #firstTryMs?: number;

  get isFresh(): boolean {
    return this.#firstTryMs === undefined ? isWithin(pressMs, this.#atMs) : isWithin(freshMs, this.#firstTryMs);
  }

  /** One that reached no node counts too, or her word would outlast a dead signal. */
  noteTry(): void {
    this.#firstTryMs ??= Date.now();
  }
}

/** Whether it is not being sent, for want of news of the rollup, or of her word that she still owes it. */
export function isHeld({
  failure,
  isUnpaidElsewhere,
  paused,
}: Pick<StoredRequest, "failure" | "isUnpaidElsewhere" | "paused">): boolean {
  return paused || (failure === "other_layer_unknown" && !isUnpaidElsewhere) || failure === replacementUnknown;
}

export class Replacements {
  /** A search gives each block once, so what it has found is kept with it. */
  readonly #searches = new Map<Hash, { blocks: BlockSearch; found: Outcome[] }>();

  constructor(
    private readonly network: Network,
    private readonly payer: Key,
    private readonly otherKeys: OtherKeys = async () => [],
  ) {}

  /** Whether another payment has taken a request's place, as of now. It is undefined if that cannot be told. */
  async isReplaced(
    request: StoredRequest & { position?: bigint },
    known: StoredRequest[],
  ): Promise<boolean | undefined> {
    const { kind, mayBeReplaced, paused, overtaken, position } = request;
    // Of one that has been confirmed, its payee was told that it holds.
    const canBe = kind === "transfer" ? mayBeReplaced || isHeld(request) : kind === "pay" && mayBeReplaced;
    if (!canBe || position !== undefined) return false;
    if (paused || (kind === "transfer" && overtaken)) return true;
    try {
      const others = await this.otherKeys().catch(() => undefined);
      const beganMs = Date.now();
      // The operator comes first, so that what it posts meanwhile is in the search.
      const posted = await Promise.all([this.payer, ...(others ?? [])].map((key) => this.#isAllPosted(key, request)));
      const found = await this.find(request, known, await this.network.tip(), others);
      return found || (others && posted.every(Boolean) && isWithin(freshMs, beganMs) ? found : undefined);
    } catch {
      return undefined;
    }
  }

  /** Whether the chain shows that she, or one of her `others`, has since sent its payee anything but the `known` requests. */
  async find(
    request: StoredRequest,
    known: StoredRequest[],
    tip: Header,
    others: Key[] = [],
  ): Promise<boolean | undefined> {
    const { id, to } = request;
    const search = this.#searches.get(id) ?? { blocks: new BlockSearch(this.network), found: [] };
    for (const old of this.#searches.keys()) if (!known.some((other) => other.id === old)) this.#searches.delete(old);
    this.#searches.set(id, search);
    const payers = [this.payer, ...others];
    const after = await this.#lastBlockBefore(request, tip);
    // With no batch, as when the operator is gone, a history could add nothing to the blocks.
    const inBatches = (await this.#hasBatchAfter(after, tip).catch(() => true)) ? payers : [];
    const [histories, blocks] = await Promise.all([
      Promise.all(inBatches.map((key) => readPaymentsAfter(this.network, key, after, tip).catch(() => undefined))),
      search.blocks.read(payers, after, tip).then((paid) => paid && search.found.push(...paid)),
    ]);
    // Each key is charged for an order, so another's payment counts even if it has the same one.
    const isKnown = ({ from, order }: Outcome) =>
      from === this.payer && known.some(({ nonce }) => orderOf(nonce) === order);
    const rivals = [...search.found, ...histories.flatMap((history) => history?.rows ?? [])].filter(
      (paid) => paid.to === to && paid.from !== to && paid.batchHeight > after && !isKnown(paid),
    );
    if (rivals.some(({ batchHeight }) => batchHeight > signedAtOf(request))) return true;
    // One that a reorg has put below the signing may be from before it or after.
    const isWhole = blocks !== undefined && histories.every((history) => history?.isWhole);
    return isWhole && rivals.length === 0 ? false : undefined;
  }

  /** The newest block that was there when it was signed. A reorg can put a later payment in any block above that. */
  async #lastBlockBefore(request: StoredRequest, tip: Header): Promise<bigint> {
    const { fork = 0n } = request;
    let high = signedAtOf(request);
    let low = tip.fork > fork ? max(0n, high - deepestReorg) : high;
    while (low < high) {
      const middle = (low + high + 1n) / 2n;
      if ((await this.network.header(middle)).fork <= fork) low = middle;
      else high = middle - 1n;
    }
    return low;
  }

  async #hasBatchAfter(height: bigint, tip: Header): Promise<boolean> {
    const then = await this.network.header(height);
    return then.fork > tip.fork || then.batchNumber !== tip.batchNumber;
  }

  /** The operator names no payments, but its balance shows that some are still to be posted. It never throws. */
  async #isAllPosted(key: Key, request: StoredRequest): Promise<boolean> {
    const { gateway, follower } = this.network.services;
    let confirmed;
    try {
      confirmed = await unless("unknown_account", gateway.getConfirmedAccount({ key }, briefly));
    } catch {
      return this.#needsNoOperator(key, request).catch(() => false);
    }
    if (!confirmed) return true;
    const account = await follower.getAccount({ key }, briefly).catch(() => undefined);
    return confirmed.balance === account?.posted?.balance;
  }

  /** Whether a key has no rollup account, or the operator was gone before the signing and has posted nothing since. */
  async #needsNoOperator(key: Key, request: StoredRequest): Promise<boolean> {
    if (!(await this.network.baseAccount(key)).opened) return true;
    const [then, tip] = await Promise.all([this.network.header(signedAtOf(request)), this.network.tip()]);
    return then.clock > then.batchClock && tip.batchClock === then.batchClock; // a fallback had passed it
  }
}

function signedAtOf({ signedAt, expiry }: StoredRequest): bigint {
  return signedAt ?? max(0n, expiry - lifetime);
}
