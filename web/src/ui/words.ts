// Everything that the pages say about a request or a failure, in one place and in plain words.

import { type Activity, codeOf, finalityDepth, KestrelError, type Params } from "../client";
import { burns } from "../client/transactions";
import { wait } from "./format";

const reasons: Record<string, string> = {
  insufficient_funds: "There was not enough money.",
  unknown_account: "Your account is not open yet. A first top-up opens it.",
  unknown_payee: "That account is not open yet. A first top-up opens it.",
  nonce_used: "Another request from this key got there first.",
  expired: "It was not sent in time.",
  below_fee: "A withdrawal to somebody else’s address must be at least the fee for opening an account.",
  account_limit: "The chain has no room for another account.",
  bad_key: "That is not a usable address.",
  bad_proof: "This site gave an answer that the base chain does not back up. Consider using another.",
  wrong_chain: "That base node serves another chain, so it is not used.",
  bad_node_address: "That is not a base node’s address. One looks like base.example.org:7400, and uses HTTPS.",
  busy: "The network is busy.",
  unavailable: "The network is not answering.",
  outcome_unknown: "The network is not answering.",
};

export function reason(code = ""): string {
  return reasons[code] ?? `It was refused (${code}).`;
}

export function explain(error: unknown): string {
  if (error instanceof KestrelError && error.code === "bad_words") return error.detail;
  return error instanceof KestrelError ? reason(codeOf(error)) : `Something went wrong (${error}).`;
}

export interface Status {
  label: string;
  tone: "good" | "info" | "warn" | "bad";
  /** What happens next, or why nothing will. */
  next: string;
  /** Blocks so far, out of 64. */
  count?: bigint;
}

export function statusOf({ kind, state, depth, failure }: Activity, { blockMs, overdueAfter }: Params): Status {
  const after = (blocks: bigint) => (blocks > depth ? `in ${wait(blocks - depth, blockMs)}` : "any moment now");
  const toBase = burns(kind) ? ", then paid to your base account" : "";
  switch (state) {
    case "sending":
      return {
        label: "Sending",
        tone: "warn",
        next: "No answer yet. It may have gone through, so don’t send another.",
      };
    case "unsent": {
      const party = kind === "deposit" ? "base chain" : "operator";
      return { label: "Not sent", tone: "bad", next: `The ${party} could not be reached.` };
    }
    case "declined":
      return { label: "Declined", tone: "bad", next: `${reason(failure)} No money moved.` };
    case "dropped":
      return { label: "Dropped", tone: "bad", next: `It had to be run again after an outage. ${reason(failure)}` };
    case "reverted":
      return { label: "Reverted", tone: "bad", next: "The base chain undid the block it was in. No money moved." };
    case "confirmed":
      return { label: "Confirmed", tone: "info", next: `Final in about ${wait(finalityDepth, blockMs)}${toBase}.` };
    case "queued": {
      const label = kind === "deposit" ? "Arriving" : "Queued";
      if (depth >= finalityDepth) {
        return {
          label,
          tone: "warn",
          next: `The operator posts it next, or this page will ${after(overdueAfter)}.`,
        };
      }
      const next =
        kind === "deposit"
          ? `Ready to spend ${after(finalityDepth)}.`
          : `Goes through ${after(finalityDepth)}, or ${after(overdueAfter)} if the operator stays away.`;
      return { label, tone: "warn", next, count: depth };
    }
    case "posted": {
      const next = `${kind === "deposit" ? "Ready to spend. " : ""}Final ${after(finalityDepth)}${toBase}.`;
      return { label: "Posted", tone: "info", next, count: depth };
    }
    case "final":
      return { label: "Final", tone: "good", next: burns(kind) ? "Ready to be paid to the base account." : "" };
    case "claimed":
      return { label: "Paid out", tone: "good", next: "" };
  }
}
