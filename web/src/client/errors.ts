// The stable error codes of docs/protocol.md, section 12, and what a sender may conclude from each.

/** After "refused" or "try again" the attempt had no effect. After "unknown" it may have had: send the same bytes. */
export type ErrorClass = "refused" | "try again" | "unknown";

const tryAgain = ["busy", "unavailable", "backlog_full", "quota_exceeded"];

export class KestrelError extends Error {
  constructor(
    readonly code: string,
    readonly detail = "",
  ) {
    super(detail ? `${code}: ${detail}` : code);
  }
}

/** An error with no code, such as a broken connection, says nothing about what happened. */
export function codeOf(error: unknown): string {
  return error instanceof KestrelError ? error.code : "outcome_unknown";
}

export function classOf(error: unknown): ErrorClass {
  const code = codeOf(error);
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
