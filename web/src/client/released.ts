// Reads the requests and transfers that the releases up to 27ebbd79 stored. Each had its latest try, and some flags.

import { fromHex, type Hash, max } from "./bytes";
import { orderOf, tryOf } from "./orders";
import type { OrderRecord } from "./outbox";
import type { State, Terms } from "./purchase";
import { fromText } from "./store";
import { decodeRequest, isOnBase, lifetime, type Signed } from "./transactions";

interface Released
  extends Signed, Partial<Pick<OrderRecord, "timeMs" | "attempt" | "position" | "burnsFrom" | "deadline">> {
  state: string;
  failure?: string;
  forced?: boolean;
  ticket?: boolean;
  dismissed?: boolean;
  /** A block that a reorg took has had it. */
  orphaned?: boolean;
  /** A transfer has this in place of a time. */
  rank?: number;
}

/** Whatever was over is looked up again, so nothing rests on an old verdict. */
const states: Record<string, State> = {
  ticket: "issued",
  confirmed: "confirmed",
  queued: "included",
  sent: "included",
  final: "paid",
  reverted: "reverted",
  unknown: "closed",
  repeat: "closed",
  unsent: "refused",
  declined: "refused",
  dropped: "refused",
  failed: "refused",
};

export function readReleased(chain: Hash, text: string): OrderRecord {
  const old = fromText<Released>(text);
  const { id, encoded, timeMs = old.rank ?? 0, attempt = 1n, position, burnsFrom = 0n, deadline } = old;
  const { kind, to, amount, nonce, expiry } = decodeRequest(chain, fromHex(encoded));
  const terms = { kind, to, amount } as Terms;
  let state = states[old.state] ?? "unanswered";
  if (state === "refused" && old.orphaned && old.failure !== "expired") state = "reverted";
  if (old.failure === "nonce_used") state = "closed";
  let code = old.state === "unsent" ? "unavailable" : old.failure;
  if (state !== "refused" && state !== "reverted") code = undefined;
  // She was told that it is off, and may have paid another way. A put-back that has been refused is not sent unasked.
  if (state === "reverted") code ??= "called_off";
  return {
    name: id,
    order: orderOf(nonce),
    purchase: {
      ...terms,
      state,
      tries: [{ try: tryOf(nonce), forced: old.forced && !isOnBase(kind), expiry }],
      next: 0n,
      code,
      payment: state === "paid" ? { ...terms, id, height: 0n } : undefined,
    },
    signed: [{ id, encoded }],
    height: max(0n, expiry - lifetime),
    isTicket: old.ticket,
    isDismissed: old.dismissed,
    timeMs,
    attempt,
    position,
    burnsFrom,
    deadline,
  };
}
