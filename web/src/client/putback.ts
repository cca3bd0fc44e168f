// What a base node's refusal means for a request that a reorg has taken. A block has held it, so anybody may have its
// bytes. It is pure, and internal/wallet/testdata/putback.json holds the command line to the same answers.

import { deepestReorg } from "./chain";

/** How a request was last refused, and the tip when it was first refused so. */
export interface Refusal {
  code: string;
  since: bigint;
}

/** After "unknown" it is sent no more, and can still be charged. */
export function judgePutBack({ code, since }: Refusal, height: bigint): "again" | "refused" | "unknown" {
  if (height <= since + deepestReorg) return "again";
  return code === "nonce_used" ? "refused" : "unknown";
}
