// A statement lists everything final that moved an account's money, and ends on its proved final balance.

import type { Key } from "./bytes";
import { KestrelError } from "./errors";
import type { StatementLine } from "./gen/kestrel/v1/follower_pb";
import type { Network } from "./network";
import { withRetries } from "./rpc";

export type { StatementLine };

const kinds = ["payment", "refund", "top-up", "gift", "withdrawal", "exit"];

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
}

/**
 * Hands `take` the lines a page at a time, oldest first, and keeps none. Their text is only lower-case letters and
 * digits. They count only once this has returned, since until then they may not add up.
 */
export async function readStatement(
  network: Network,
  key: Key,
  take: (lines: StatementLine[]) => void = () => {},
  fromMs = 0,
): Promise<Statement> {
  const { header, final } = await network.account(key, await network.tip());
  const { height, position } = header.settled;
  const closing = final?.balance ?? 0n;
  const { follower } = network.services;
  const ask = (cursor: string) =>
    withRetries(async () => {
      const page = await follower.getStatement({ key, fromMs: BigInt(fromMs), toHeight: height, cursor });
      if (!cursor && page.period?.closingHeight !== height) {
        throw new KestrelError("unavailable", "the follower is behind the base chain");
      }
      return page;
    });

  let page = await ask("");
  const { openingBalance: opening, openingHeight } = page.period!;
  let [balance, next, entries] = [opening, 0n, 0];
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
    entries += page.lines.length;
    take(page.lines);
    if (!following) break;
    page = await following;
  }

  const isNew = !final || final.index >= (await network.header(0n)).settled.accounts;
  const fromZero = isNew && openingHeight === 0n; // or else it starts later, or the follower has pruned
  if (balance !== closing || (fromZero && opening !== 0n)) {
    throw new KestrelError("bad_proof", `the history adds up to ${balance} cents, and ${closing} are proved`);
  }
  const newer = await withRetries(() => follower.getStatement({ key, fromHeight: height + 1n, limit: 1000 }));
  const pending = Math.min(newer.lines.length + (newer.period?.pending ?? 0), 1000);
  return { height, openingHeight, opening, entries, closing, pending, fromZero };
}

function isPlain({ kind, id, counterparty, order, refundOf, timeMs }: StatementLine): boolean {
  return kinds.includes(kind) && /^[0-9a-z]*$/.test(id + counterparty + order + refundOf) && timeMs < 1n << 47n;
}
