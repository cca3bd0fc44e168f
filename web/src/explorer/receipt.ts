import { finalityDepth } from "@kestrel-transit/client/chain";
import { type Receipt, Stage } from "@kestrel-transit/client/gen/kestrel/v1/follower_pb";
import { endsTry } from "@kestrel-transit/client/orders";
import type { Outcome } from "@kestrel-transit/client/receipts";
import { burns } from "@kestrel-transit/client/transactions";
import { time } from "./parts";
import { params } from "./settings";

export interface Standing {
  word: string;
  tone: string;
  /** What happens to it next. */
  next: string;
}

/** Where a request stands that no batch has processed, by the follower's word. */
export function waiting({ stage, depth }: Receipt): Standing {
  if (stage === Stage.REVERTED) {
    const next = "The follower says that a reorg took the block that it was in. It may be posted again.";
    return { word: "reverted", tone: "bad", next };
  }
  const soonest = depth < finalityDepth ? `in ${time(finalityDepth - depth)} at the soonest, and ` : "";
  const next = `Says the follower. It will be processed ${soonest}within ${time(params.deadline)} of joining the queue.`;
  return { word: `in the queue, ${depth} of ${finalityDepth}`, tone: "warn", next };
}

/** Where a processed request stands, once it has been checked against the base chain as far as it can be. */
export function standing({ state, kind, depth, failure, order }: Outcome): Standing {
  if ((state === "failed" || state === "posted") && order !== undefined && endsTry(order, failure)) {
    const source = state === "failed" ? "A base node shows" : "The follower says";
    return { word: "declined", tone: "bad", next: `${source} that it moved nothing, and never can: ${failure}.` };
  }
  switch (state) {
    case "failed":
      return { word: "failed", tone: "bad", next: `A base node ran it here, and it moved nothing: ${failure}.` };
    case "unknown": {
      const next = `This run of it moved nothing (${failure}). The same request may have taken effect in another.`;
      return { word: "unknown", tone: "warn", next };
    }
    case "claimed":
      return { word: "claimed", tone: "good", next: "The money is on the base chain." };
    case "returned": {
      const next = "The chain had no room for its recipient’s account, so it was paid to its sender’s base account.";
      return { word: "returned", tone: "warn", next };
    }
    case "final": {
      const next = burns(kind) ? "Anyone can now claim it for its recipient." : "Nothing can undo it.";
      return { word: "final", tone: "good", next: `Checked with a base node. ${next}` };
    }
    case "unchecked":
      return { word: "unchecked", tone: "warn", next: "This is the follower’s word alone: a base node had no record." };
    case "disputed": {
      const next = "This is the follower’s word alone, and the base chain does not back it up.";
      return { word: "disputed", tone: "bad", next };
    }
    default: {
      if (failure) return { word: "failed", tone: "bad", next: `The follower says that it moved nothing: ${failure}.` };
      const word = `posted, ${depth} of ${finalityDepth}`;
      return { word, tone: "info", next: `Says the follower. It will be final in ${time(finalityDepth - depth)}.` };
    }
  }
}
