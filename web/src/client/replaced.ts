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

/** Finds the keys of her other phones, which may pay for the same purchase. */
export type OtherKeys = () => Promise<Key[]>;

export class Replacements {
  readonly #searches = new Map<Hash, BlockSearch>();

  constructor(
    private readonly network: Network,
    private readonly payer: Key,
    private readonly otherKeys: OtherKeys = async () => [],
  ) {}

  /** Whether she has since sent its payee anything but the `known` requests. It is undefined if that cannot be told. */
  async find(request: StoredRequest, known: StoredRequest[], tip: Header): Promise<boolean | undefined> {
    const { id, to, expiry, signedAt = max(0n, expiry - lifetime) } = request;
    const search = this.#searches.get(id) ?? new BlockSearch(this.network);
    for (const old of this.#searches.keys()) if (!known.some((other) => other.id === old)) this.#searches.delete(old);
    this.#searches.set(id, search);
    const others = await this.otherKeys().catch(() => undefined);
    const payers = [this.payer, ...(others ?? [])];
    const [histories, blocks] = await Promise.all([
      Promise.all(payers.map((key) => readPaymentsAfter(this.network, key, signedAt, tip).catch(() => undefined))),
      search.read(payers, signedAt, tip),
    ]);
    // Each key is charged for an order, so another's payment counts even if it has the same one.
    const isKnown = ({ from, order }: Outcome) =>
      from === this.payer && known.some(({ nonce }) => orderOf(nonce) === order);
    const replaces = (paid: Outcome) =>
      paid.to === to && paid.from !== to && paid.batchHeight > signedAt && !isKnown(paid);
    if (histories.some((history) => history?.rows.some(replaces)) || blocks?.some(replaces)) return true;
    if (!others || !blocks) return undefined;
    if (histories.every((history) => history?.isWhole)) return false;
    return (await this.#hasBatchAfter(signedAt, tip).catch(() => true)) ? undefined : false;
  }

  /** With none, as when the operator is gone, a history could add nothing to the blocks. */
  async #hasBatchAfter(height: bigint, tip: Header): Promise<boolean> {
    const then = await this.network.header(height);
    return then.fork > tip.fork || then.batchNumber !== tip.batchNumber;
  }
}
