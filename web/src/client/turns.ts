// Once a sale has expired, its payee and her office take turns to refund it: journal/decisions/416. It is pure, and
// internal/amends/testdata/turns.json holds the command line to the same answers.

import { min } from "./bytes";
import { finalityDepth } from "./chain";
import { lifetime } from "./transactions";

const round = 768n;
const officesTurn = 320n;
/** How much of a turn must be left for a refund to be worth signing. */
const sendingTime = 16n;
/** How long a payee may have to wait for her turn, while the operator posts. */
export const longestWait = sendingTime + officesTurn + 2n * finalityDepth + 2n;

/** The expiry of the payee's refund, by the final clock and the tip. It is undefined unless it is her turn. */
export function expiryInHerTurn(saleExpiry: bigint, clock: bigint, height: bigint): bigint | undefined {
  let end = saleExpiry;
  if (clock > saleExpiry) {
    const began = saleExpiry + ((clock - saleExpiry - 1n) / round) * round;
    if (clock <= began + officesTurn) return undefined;
    end = began + round;
  }
  // It changes seldom, so that her devices sign the same bytes and use up no tries.
  return height + sendingTime <= end ? min(end, height - (height % (lifetime / 2n)) + lifetime) : undefined;
}
