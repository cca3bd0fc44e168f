// Searches that need no follower. Their cost grows with the whole chain's traffic, so each has a bound, and gives
// undefined where it cannot tell.

import { type Key, max, min, Reader } from "./bytes";
import { decodeHeader, deepestReorg, finalityDepth, type Header } from "./chain";
import { unless } from "./errors";
import type { Network } from "./network";
import { describeExecution, type Outcome } from "./receipts";
import { withRetries } from "./rpc";
import { decodeRequest, hasOrder, idOf } from "./transactions";

/** How much of the rollup is worth reading from a base node. */
const maxRuns = 4096n;
const headerSize = 368;
const blocksAtOnce = 8n;

/** What a phone may still download for a search. */
class Allowance {
  blocks = 2048n;
  bytes = 2 << 20;
}

/**
 * All that a key has paid, or been paid, from a block on and below a position, by a base node's receipts of every run.
 * It is undefined if there are too many runs, or the node lacks one (journal/decisions/360).
 */
export async function auditPayments(
  network: Network,
  { payer, payee, since, below }: { payer?: Key; payee?: Key; since: bigint; below?: bigint },
  tip: Header,
): Promise<Outcome[] | undefined> {
  if (below === undefined) return undefined;
  const first = (await network.header(min(since - 1n + finalityDepth, tip.height))).settled.position;
  if (below - first > maxRuns) return undefined;
  const positions = Array.from({ length: Number(below - first) }, (_, i) => first + BigInt(i));
  const runs = [...(await withRetries(() => network.executedAt(positions))).values()].filter(
    (run) => run !== "missing",
  );
  if (runs.length < positions.length) return undefined;
  return runs
    .filter(({ request, failure }) => (request.from === payer || request.to === payee) && !failure)
    .map((run) => describeExecution(run, tip));
}

/** The transfers, deposits and forced requests of some keys, from a block up to a tip. A forced one may yet fail. */
export async function auditBlocks(
  network: Network,
  { payers, since }: { payers: Key[]; since: bigint },
  tip: Header,
  allowance = new Allowance(),
): Promise<Outcome[] | undefined> {
  const paid: Outcome[] = [];
  // One block comes first, since on a busy chain that is already too large.
  for (let next = since || 1n, count = 1n; next <= tip.height; next += count, count = blocksAtOnce) {
    if (tip.height - next >= allowance.blocks || allowance.bytes <= 0) return undefined;
    const heights = Array.from({ length: Number(min(count, tip.height + 1n - next)) }, (_, i) => next + BigInt(i));
    const read = (height: bigint) => withRetries(() => unless("pruned", network.services.base.getBlock({ height })));
    for (const piece of await Promise.all(heights.map(read))) {
      if (!piece?.size || piece.block.length < piece.size) {
        allowance.bytes = 0; // asking again would not help
        return undefined;
      }
      allowance.blocks--;
      allowance.bytes -= piece.block.length;
      const block = new Reader(piece.block);
      const { height, fork } = decodeHeader(block.bytes(headerSize));
      if (fork > tip.fork) return undefined;
      while (block.left > 0) {
        const encoded = block.bytes(block.u32());
        if (!hasOrder(encoded)) continue;
        const request = decodeRequest(network.params.chain, encoded);
        if (!payers.includes(request.from)) continue;
        paid.push(describeExecution({ id: idOf(encoded), request, encoded, batchHeight: height }, tip));
      }
    }
  }
  return paid;
}

/** The last block that a search up to an earlier tip still covers. */
export function stillSearched(earlier: Header | undefined, tip: Header): bigint {
  return earlier ? earlier.height - (earlier.fork === tip.fork ? 0n : deepestReorg) : 0n;
}

/** An audit of blocks that is made at each poll. All its reads share one allowance. */
export class BlockSearch {
  readonly #allowance = new Allowance();
  #last?: { tip: Header; payers: Key[] };

  constructor(private readonly network: Network) {}

  /** What some keys have paid after a block, leaving out the blocks that an earlier call gave. */
  async read(payers: Key[], after: bigint, tip: Header): Promise<Outcome[] | undefined> {
    const earlier = payers.every((key) => this.#last?.payers.includes(key)) ? this.#last?.tip : undefined;
    const since = max(after, stillSearched(earlier, tip)) + 1n;
    const paid = await auditBlocks(this.network, { payers, since }, tip, this.#allowance).catch(() => undefined);
    if (paid) this.#last = { tip, payers };
    return paid;
  }
}
