// A request as a rider sees it in her list.

import type { Hash } from "./bytes";
import type { Header } from "./chain";
import type { Order } from "./orders";
import { burns, type Request } from "./transactions";

/** Where a request stands. */
export type State =
  | "ticket" // it has been signed for a gate, and nothing has been heard of it
  | "sending" // it may or may not have arrived
  | "held" // a gate has opened for it, and has yet to have it charged
  | "unsent" // nobody could take it
  | "declined" // by the word of where it was sent
  | "confirmed"
  | "dropped" // confirmed, but then run again after an outage, and failed
  | "queued" // in the base chain's queue
  | "reverted" // a reorg took its block, and it can still be charged
  | "processed" // the queue has got past it, and nobody has said yet how it went
  | "posted"
  | "failed" // a base node shows that it had no effect
  | "unknown" // its order is closed, and nobody has shown by which request, if by any
  | "repeat" // another try of its order has paid its payee
  | "unchecked" // a follower calls it final, and the base node has no record to check that by
  | "disputed" // a follower calls it final, and the base chain does not bear that out
  | "covered" // the operator's float paid its payee, and she did not
  | "final" // a base node executed these very bytes with effect, 64 or more blocks ago
  | "claimed" // and the base chain has paid the burn
  | "returned"; // or has paid its sender, for want of room for its payee's account

/** The states of a request that has taken effect for good. */
export const finalStates: State[] = ["final", "claimed", "returned"];

/** Whether nothing is left to do for a request that has taken effect. */
export function isDone({ kind, state }: Pick<Activity, "kind" | "state">): boolean {
  return burns(kind) ? state === "claimed" || state === "returned" : state === "final";
}

/** The states that tell a rider that a request did not go through. */
export const setbacks: State[] = ["unsent", "declined", "dropped", "reverted", "failed"];

export interface Activity extends Pick<Request, "kind" | "from" | "to" | "amount"> {
  id: Hash;
  /** An exit has none. Nor has another device's request with a plain nonce, until it is final. */
  order?: Order;
  state: State;
  /** Blocks on top of its queue entry while queued, of its batch while posted, and of its claim once claimed; or since it was confirmed. */
  depth: bigint;
  /** The block of its batch, if that is known. */
  batchHeight?: bigint;
  /** The code, if it was declined, was dropped or failed. */
  failure?: string;
  /** Whether this wallet sent it to the base chain, and not to the operator. */
  forced?: boolean;
  /** The sale that it refunds, by a follower's word. */
  refundOf?: Hash;
  /** The order of the sale that it refunds, if it names one. */
  sale?: Order;
  /** While it is confirmed: whether the operator says that its float pays the payee, should the payer fail to. */
  guaranteed?: boolean;
  /** Its payee was paid by the operator's float, and its payer was not charged. */
  covered?: boolean;
  /** Whether this wallet made it for a gate. */
  ticket?: boolean;
  /** Whether a base node has shown that it cannot be charged from now on. */
  over?: boolean;
  /** It has no answer, and is not being sent. `Wallet.sendAgain` goes on with it. */
  paused?: boolean;
  /** Of a repeat: the amount of the try that paid. */
  paid?: bigint;
  /** Its place in the burn log, once a base node shows it there as final. */
  burnIndex?: bigint;
  timeMs: number;
}

/** Two answers may be a block apart, so a height can lie above the tip. */
export function depthOf(height: bigint, tip: Header): bigint {
  return height < tip.height ? tip.height - height : 0n;
}
