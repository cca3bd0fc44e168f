// The stable error codes of docs/protocol.md, section 12, and what a sender may conclude from each.

/** After "refused" or "try again" the attempt had no effect. After "unknown" it may have had: send the same bytes. */
export type ErrorClass = "refused" | "try again" | "unknown";

const tryAgain = ["busy", "unavailable", "backlog_full", "quota_exceeded", "too_early"];

const refused = [
  "malformed",
  "too_large",
  "wrong_chain",
  "wrong_kind",
  "bad_address",
  "bad_order",
  "bad_key",
  "bad_signature",
  "zero_amount",
  "overflow",
  "expired",
  "below_fee",
  "nonce_used",
  "declined",
  "already_used",
  "spent",
  "too_old",
  "insufficient_funds",
  "unknown_account",
  "unknown_payee",
  "account_limit",
  "exit_pending",
  "turn_passed",
  "superseded",
  "wrong_epoch",
  "wrong_parent",
  "wrong_queue_hash",
  "skips_overdue",
  "behind_fallback",
  "nothing_to_process",
  "bad_proof",
  "stale_proof",
  "already_claimed",
  "insolvent",
  "bad_reorg",
  "not_found",
  "pruned",
  "records_lost",
  "forbidden",
  "wrong_genesis",
  "directory_in_use",
  "not_eligible",
  "not_overdue",
  "not_yet_valid",
  "unknown_parent",
  "unknown_burn_root",
];

/**
 * Reads a code that a server sent. Any other text is a refusal, as the protocol says, but is neither shown nor stored:
 * it could fill the browser's storage, or pass for the page's own words.
 */
export function knownCode(text: string): string {
  return [...refused, ...tryAgain, "outcome_unknown"].includes(text) ? text : "unknown_code";
}

export class KestrelError extends Error {
  constructor(
    readonly code: string,
    readonly detail = "",
  ) {
    super(detail ? `${code}: ${detail}` : code);
  }
}

/** Whether the operator says that it has lost records, and so cannot tell whether it confirmed a request. */
export function saysRecordsLost(error: unknown): boolean {
  return codeOf(error) === "records_lost";
}

/** An error with no code, such as a broken connection, says nothing about what happened. */
export function codeOf(error: unknown): string {
  return error instanceof KestrelError ? error.code : "outcome_unknown";
}

export function classOf(error: unknown): ErrorClass {
  return classOfCode(codeOf(error));
}

export function classOfCode(code: string): ErrorClass {
  if (code === "outcome_unknown") return "unknown";
  return tryAgain.includes(code) ? "try again" : "refused";
}

/** Gives undefined in place of a failure with this code. */
export async function unless<Answer>(code: string, answer: Promise<Answer>): Promise<Answer | undefined> {
  try {
    return await answer;
  } catch (error) {
    if (codeOf(error) !== code) throw error;
  }
}
