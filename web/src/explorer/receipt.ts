import { finalityDepth } from "../client/chain";
import { type Receipt, Stage } from "../client/gen/kestrel/v1/follower_pb";
import { burns } from "../client/transactions";
import { time } from "./parts";
import { params } from "./settings";

/** The stage that still holds. A reorg takes back one, and leaves the one before it. */
export function stageOf({ stage, reverts, queueHeight }: Receipt): Stage {
  if (stage !== Stage.REVERTED) return stage;
  return reverts === Stage.POSTED && queueHeight === undefined ? Stage.UNSPECIFIED : reverts - 1;
}

/** Where a request stands, and what happens to it next. */
export function standing(receipt: Receipt): { word: string; tone: string; next: string } {
  const { stage, kind, depth, failure } = receipt;
  const left = time(finalityDepth - depth);
  if (stage === Stage.REVERTED) {
    return { word: "reverted", tone: "bad", next: "A reorg took the block that it was in. It may be posted again." };
  }
  if (failure) return { word: "failed", tone: "bad", next: `It was processed, and moved nothing: ${failure}.` };
  switch (stage) {
    case Stage.OBSERVED: {
      const soonest = depth < finalityDepth ? `in ${left} at the soonest, and ` : "";
      const next = `It will be processed ${soonest}within ${time(params.deadline)} of joining the queue.`;
      return { word: `in the queue, ${depth} of ${finalityDepth}`, tone: "warn", next };
    }
    case Stage.POSTED: {
      const word = `${kind === "deposit" ? "credited" : "posted"}, ${depth} of ${finalityDepth}`;
      return { word, tone: "info", next: `It will be final in ${left}.` };
    }
    case Stage.CLAIMED:
      return { word: "claimed", tone: "good", next: "The money is on the base chain." };
    default:
      return {
        word: "final",
        tone: "good",
        next: burns(kind) ? "Anyone can now claim it for its recipient." : "Nothing can undo it.",
      };
  }
}
