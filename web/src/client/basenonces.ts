// What has become of transfers and deposits that were turned away. Anyone who has seen one can submit it later.
//
// A base node shows a base account only as it is at the tip, and without its gaps. So a nonce is known to be used for
// good only if it was seen used at some block, and that very block is now out of a reorg's reach.

import type { Hash, Key } from "./bytes";
import { deepestReorg, type Header } from "./chain";
import type { Network } from "./network";
import type { Signed } from "./nonces";

/** A nonce was used at or below this height, after no fewer reorgs than `fork`. A block with a greater fork is another. */
export interface Sighting {
  height: bigint;
  fork: bigint;
}

export interface SignedForBase extends Signed {
  id: Hash;
  failure?: string;
  /** The tip's fork at some time before the answer in `failure`. */
  fork?: bigint;
  nonceSeenUsed?: Sighting;
}

export interface Review<Item> {
  item: Item;
  /** "charged" if a block has it after all, and "void" if no block ever can. */
  fate: "charged" | "void" | "open";
  /** To be stored with it, for the next review. */
  nonceSeenUsed?: Sighting;
}

/** Reviews those of a key's requests on the base chain that were turned away. `tip` must have been read already. */
export async function reviewTurnedAway<Item extends SignedForBase>(
  network: Network,
  key: Key,
  items: Item[],
  tip: Header,
): Promise<Review<Item>[]> {
  const turnedAway = items.filter(({ replaceable, cancelled }) => replaceable && !cancelled);
  if (turnedAway.length === 0) return [];
  const related = items.filter(({ nonce }) => turnedAway.some((item) => item.nonce === nonce));
  const { height, accounts } = await network.services.base.getBaseAccounts({ keys: [key] });
  const blocks = new Map<Item, bigint | undefined>();
  for (const item of related) blocks.set(item, await network.find(item.id));

  function sight({ nonce, nonceSeenUsed }: Item): Sighting | undefined {
    const rivals = related.filter((rival) => rival.nonce === nonce);
    const block = rivals.map((rival) => blocks.get(rival)).find((block) => block !== undefined);
    if (block !== undefined) return { height: block, fork: tip.fork };
    if (nonceSeenUsed) return nonceSeenUsed;
    if (accounts[0]!.nextNonce === nonce + 1n) return { height, fork: tip.fork };
    // A refusal from before a reorg proves nothing of this block, and would only stand in the way of one that does.
    const refused = rivals.some(({ failure, fork }) => failure === "nonce_used" && fork === tip.fork);
    return refused ? { height, fork: tip.fork } : undefined;
  }

  const reviews: Review<Item>[] = [];
  for (const item of turnedAway) {
    const seen = sight(item);
    if (blocks.get(item) !== undefined) {
      reviews.push({ item, fate: "charged" });
    } else if (!seen || tip.height < seen.height + deepestReorg) {
      reviews.push({ item, fate: "open", nonceSeenUsed: seen });
    } else {
      const stayed = (await network.header(seen.height)).fork <= seen.fork;
      reviews.push({ item, fate: stayed ? "void" : "open" });
    }
  }
  return reviews;
}
