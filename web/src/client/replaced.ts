// A payee who has seen nothing come gives her another bill, which she may pay on any device and in any way. So a request
// that is about to be sent again unasked first looks for such a payment.

import { readPaymentsAfter } from "./account";
import { BlockSearch } from "./audit";
import { type Hash, type Key, max } from "./bytes";
import type { Header } from "./chain";
import type { Network } from "./network";
import { orderOf } from "./orders";
import type { StoredRequest } from "./outbox";
import type { Outcome } from "./receipts";
import { lifetime } from "./transactions";

/** The failure of a request that waits because such a payment cannot be ruled out. It may have gone through all the same. */
export const replacementUnknown = "replacement_unknown";

export class Replacements {
  readonly #searches = new Map<Hash, BlockSearch>();

  constructor(
    private readonly network: Network,
    private readonly payer: Key,
  ) {}

  /** Whether she has since sent its payee anything but the `known` requests. It is undefined if that cannot be told. */
  async find(request: StoredRequest, known: StoredRequest[], tip: Header): Promise<boolean | undefined> {
    const { id, to, expiry, signedAt = max(0n, expiry - lifetime) } = request;
    const search = this.#searches.get(id) ?? new BlockSearch(this.network);
    for (const old of this.#searches.keys()) if (!known.some((other) => other.id === old)) this.#searches.delete(old);
    this.#searches.set(id, search);
    const [history, blocks] = await Promise.all([
      readPaymentsAfter(this.network, this.payer, signedAt, tip).catch(() => undefined),
      search.read([this.payer], signedAt, tip),
    ]);
    const replaces = (paid: Outcome) =>
      paid.to === to && paid.batchHeight > signedAt && !known.some(({ nonce }) => orderOf(nonce) === paid.order);
    if (history?.rows.some(replaces) || blocks?.some(replaces)) return true;
    return history?.isWhole && blocks ? false : undefined;
  }
}
