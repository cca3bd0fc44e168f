// A statement lists everything final that moved an account's money, and ends on its proved final balance.

import type { Key } from "./bytes";
import { KestrelError } from "./errors";
import type { StatementLine } from "./gen/kestrel/v1/follower_pb";
import { addressOf, keyOf } from "./keys";
import type { Network } from "./network";
import { decodeOrder, formatBaseOrder } from "./orders";
import { withRetries } from "./rpc";

export type { StatementLine };

const kinds = ["payment", "refund", "top-up", "gift", "withdrawal", "exit", "covered"];

export interface Statement {
  /** The last block whose batches it covers. */
  height: bigint;
  /** The block before its first, and the balance after that block. */
  openingHeight: bigint;
  opening: bigint;
  entries: number;
  closing: bigint;
  /** How many newer entries it leaves out, because they are posted and not yet final. At most 1,000 are counted. */
  pending: number;
  /** Whether the account began at zero, so that the lines alone must add up to the closing balance. */
  fromZero: boolean;
  /** Whether the period has ended, and all of it is final. */
  complete: boolean;
}

/**
 * Hands `take` the lines a page at a time, oldest first, and keeps none. Their text is only lower-case letters and
 * digits. They count only once this has returned, since until then they may not add up. A period that ends, just before
 * `toMs`, is checked by reading on to the present.
 */
export async function readStatement(
  network: Network,
  key: Key,
  take: (lines: StatementLine[]) => void = () => {},
  fromMs = 0,
  toMs = 0,
): Promise<Statement> {
  key = keyOf(key);
  const { header, final } = await network.account(key, await network.tip());
  const { height, position } = header.settled;
  const proved = final?.balance ?? 0n;
  const { follower } = network.services;
  const ask = (cursor: string) =>
    withRetries(async () => {
      const page = await follower.getStatement({ key, fromMs: BigInt(fromMs), toHeight: height, cursor });
      if (page.period && page.period.openingHeight > height) return page;
      if (!cursor && page.period?.closingHeight !== height) {
        throw new KestrelError("unavailable", "the follower is behind the base chain");
      }
      return page;
    });

  let page = await ask("");
  const { openingBalance: opening, openingHeight } = page.period!;
  if (openingHeight > height) throw new KestrelError("too_early", "no block of the period is final yet");
  const bounds = { key, fromMs: BigInt(fromMs), toMs: BigInt(toMs) };
  const end = toMs ? (await withRetries(() => follower.getStatement({ ...bounds, limit: 1 }))).period : undefined;
  const complete = end !== undefined && end.complete && end.closingHeight <= height;
  const last = complete ? end.closingHeight : height;
  let [balance, closing, next, entries] = [opening, opening, 0n, 0];
  for (;;) {
    const following = page.cursor ? ask(page.cursor) : undefined;
    following?.catch(() => {}); // it is not awaited if this page is false
    for (const line of page.lines) {
      balance += line.change;
      if (line.position < next || line.position >= position || line.balance !== balance || !isPlain(line)) {
        throw new KestrelError("bad_proof", "the statement has a line that is repeated, out of order or malformed");
      }
      next = line.position + 1n;
    }
    const lines = page.lines.filter((line) => !complete || line.height <= last);
    entries += lines.length;
    closing = lines.at(-1)?.balance ?? closing;
    take(lines.map((line) => withOrderNamed(line, key)));
    if (!following) break;
    page = await following;
  }

  const isNew = !final || final.index >= (await network.header(0n)).settled.accounts;
  const fromZero = isNew && openingHeight === 0n; // or else it starts later, or the follower has pruned
  if (balance !== proved || (fromZero && opening !== 0n)) {
    throw new KestrelError("bad_proof", `the history adds up to ${balance} cents, and ${proved} are proved`);
  }
  const newer = await withRetries(() => follower.getStatement({ ...bounds, fromHeight: height + 1n, limit: 1000 }));
  const pending = Math.min(newer.lines.length + (newer.period?.pending ?? 0), 1000);
  return { height: last, openingHeight, opening, entries, closing, pending, fromZero, complete };
}

function isPlain({ kind, id, counterparty, order, refundOf, timeMs }: StatementLine): boolean {
  return kinds.includes(kind) && /^[0-9a-z]*$/.test(id + counterparty + order + refundOf) && timeMs < 1n << 47n;
}

/** A follower writes the order of a deposit between two keys as `ord1…`, which a payment would take. */
function withOrderNamed(line: StatementLine, holder: Key): StatementLine {
  const isBaseMoney = line.kind === "gift" || (line.kind === "top-up" && line.counterparty !== addressOf(holder));
  const order = isBaseMoney ? decodeOrder(line.order) : undefined;
  return order === undefined ? line : { ...line, order: formatBaseOrder(order) };
}
