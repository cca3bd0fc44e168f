// Everything that the pages say about a request or a failure, in one place and in plain words.

import { type Activity, codeOf, deepestReorg, finalityDepth, KestrelError, type Params } from "../client";
import { burns } from "../client/transactions";
import { wait } from "./format";

const reasons: Record<string, string> = {
  insufficient_funds: "There was not enough money.",
  unknown_account: "Your account is not open yet. A first top-up opens it.",
  unknown_payee: "That account is not open yet. A first top-up opens it.",
  nonce_used: "Another request from this key got there first.",
  check_declined:
    "Nothing was sent. A payment that was turned away earlier may have been charged after all. " +
    "Look at your activity, and press again if you still want to send this.",
  check_resent:
    "Nothing was sent. An earlier payment to this address went missing or was moved, and has been sent again. " +
    "There may be more. Look for them on the page, and press again if you still want to send another.",
  check_unanswered:
    "Nothing was sent. The operator is not answering about an earlier payment to this address, which can still be " +
    "charged even if it has not arrived. If this is for the same thing, do not pay again. Otherwise, press again.",
  nonce_held:
    "Nothing was sent. Another payment that is on its way has the number that this one needs, " +
    "and only one of the two could go through. Pay again once that one is final, or has failed.",
  nonce_confirmed:
    "Nothing was sent. The operator has confirmed another payment with the same number, so this one would fail. " +
    "Pay again once that one is final. If you doubt the operator’s word, press again.",
  repeat_held:
    "Nothing was sent. Another payment to this address is on its way in place of this one. " +
    "If both are for the same thing, do not pay again unless that one fails.",
  repeat_confirmed:
    "Nothing was sent. The operator has confirmed another payment to this address in place of this one. " +
    "If both are for the same thing, do not pay again. If you doubt the operator’s word, press again.",
  repeat_of_two:
    "Nothing was sent. Two earlier tries of this can still be charged, and this would cancel only one of them. " +
    "A larger one to the same address did not go through either. If you still owe that, pay it first. " +
    "If not, this must wait until you have paid somebody else in the same way, or until those tries expire.",
  maybe_repeated:
    "The operator confirmed this and then lost it, and you have paid this address again since. " +
    "Send it again only if you owe both. Whoever has seen it could still have it charged.",
  must_wait:
    "Nothing was sent. So that you cannot be charged twice, this must wait until the base chain shows " +
    "what became of an earlier one to the same address. Try again in a minute or two.",
  storage_failed: "Nothing was sent, because this browser’s storage is full or switched off. Reload to try again.",
  not_in_outbox: "Another tab has finished with this request.",
  follower_failed: "This site is not answering, so this page asks base nodes instead.",
  old_base_node: "The money has moved, but this base node is too old to show that no reorg can give it back.",
  expired: "It did not go through in time.",
  too_old: "It was signed too long ago. Pay again.",
  too_early: "The operator is behind the base chain, and cannot take it yet.",
  below_fee: "A withdrawal to somebody else’s address must be at least the fee for opening an account.",
  account_limit: "The chain has no room for another account.",
  bad_key: "That is not a usable address.",
  bad_proof: "This site gave an answer that the base chain does not back up. Consider using another.",
  wrong_chain: "That base node serves another chain, so it is not used.",
  bad_node_address: "That is not a base node’s address. One looks like base.example.org:7400, and uses HTTPS.",
  unknown_code: "It was refused, for a reason that this page does not know.",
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

/** What to do about a request that was turned away. It is still signed, and only this browser knows its nonce. */
export function adviceAfter(failure: string | undefined, blockMs: number): string {
  if (failure !== "nonce_used") {
    return " It could still be charged. Repeat it from this browser and no other, so that only one of the two can be.";
  }
  return (
    ` Try it again in ${wait(deepestReorg, blockMs)}, when the base chain shows which request that was.` +
    " The wait keeps you from being charged twice."
  );
}

export function statusOf({ kind, state, depth, failure, forced }: Activity, { blockMs, overdueAfter }: Params): Status {
  const after = (blocks: bigint) => (blocks > depth ? `in ${wait(blocks - depth, blockMs)}` : "any moment now");
  const toBase = burns(kind) ? ", then paid to your base account" : "";
  const party = forced ? "base chain" : "operator";
  const replace = adviceAfter(undefined, blockMs);
  const advice = adviceAfter(failure, blockMs);
  switch (state) {
    case "sending":
      return {
        label: "Sending",
        tone: "warn",
        next: "No answer yet. It may have gone through, so don’t send another.",
      };
    case "unsent":
      if (failure) return { label: "Not sent", tone: "bad", next: reason(failure) };
      return { label: "Not sent", tone: "bad", next: `The ${party} could not be reached.${replace}` };
    case "declined":
      return { label: "Declined", tone: "bad", next: `${reason(failure)} The ${party} says no money moved.${advice}` };
    case "dropped":
      return {
        label: "Dropped",
        tone: "bad",
        next: `The operator says that it failed when run again after an outage. ${reason(failure)}${replace}`,
      };
    case "failed": {
      const isOver = failure === "nonce_used" || failure === "expired";
      const shown = isOver ? "no money moved." : `no money had moved ${wait(deepestReorg, blockMs)} ago.${replace}`;
      return { label: "Failed", tone: "bad", next: `${reason(failure)} The base chain shows that ${shown}` };
    }
    case "unknown":
      return {
        label: "Unknown",
        tone: "warn",
        next: "It may have been charged, and nobody can show whether. Check your balance before you pay again.",
      };
    case "unchecked":
      return { label: "Unchecked", tone: "warn", next: "This is the site’s word alone: a base node had no record." };
    case "disputed":
      return {
        label: "Disputed",
        tone: "bad",
        next:
          "This is the site’s word alone, and the base chain does not back it up. Do not rely on it." +
          (forced === undefined ? "" : replace),
      };
    case "processed":
      return {
        label: "Processed",
        tone: kind === "deposit" ? "info" : "warn",
        next: "Its turn has come. The base chain shows the outcome shortly.",
      };
    case "reverted":
      return { label: "Reverted", tone: "bad", next: `The base chain undid the block it was in.${replace}` };
    case "confirmed":
      return {
        label: "Confirmed",
        tone: "info",
        next: `Says the operator. Final in about ${wait(finalityDepth, blockMs)}${toBase}.`,
      };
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
      const next = `Says this site. ${kind === "deposit" ? "Ready to spend. " : ""}Final ${after(finalityDepth)}${toBase}.`;
      return { label: "Posted", tone: "info", next, count: depth };
    }
    case "final":
      return { label: "Final", tone: "good", next: burns(kind) ? "Ready to be paid to the base account." : "" };
    case "claimed":
      return { label: "Paid out", tone: "good", next: "" };
  }
}
