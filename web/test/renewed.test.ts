// A refund whose order an account has forgotten is paid under a later one with its number. Base money must not then pay
// the first (N1664). The nodes here are stand-ins.

import assert from "node:assert/strict";
import { test } from "node:test";
import { codeOf, formatOrder, KestrelError, memoryStore, type Network, Transfers } from "../src/client";
import { Stage } from "../src/client/gen/kestrel/v1/follower_pb";
import { newOrder, numberOf, type Order } from "../src/client/orders";
import { named } from "./harness";

const [vendor, buyer] = [named("kiosk"), named("alice").key];
const first = newOrder(200n, 5n);

/** Sends base money with the first order, which is closed on the rollup. There the vendor has paid the buyer another. */
function sendAfter(paid: Order, hasIndex: boolean): Promise<string> {
  const tip = { height: 300n, fork: 0n, clock: 236n, settled: { height: 236n } };
  const payment = { id: "01".repeat(32), kind: "pay", from: vendor.key, to: buyer, amount: 50n };
  const receipts = [{ ...payment, order: formatOrder(paid), stage: Stage.POSTED, batchHeight: 290n }];
  async function findPayments({ anyHeight }: { anyHeight?: boolean }) {
    if (!hasIndex) throw new KestrelError("outcome_unknown");
    return { receipts: anyHeight && numberOf(paid) === numberOf(first) ? receipts : [], height: tip.height };
  }
  const follower = {
    findPayments,
    getHistory: async () => ({ receipts, cursor: "" }),
    getStatus: async () => ({ height: tip.height, prunedHeight: 0n }),
  };
  const network = {
    params: { chain: "00".repeat(32) },
    ordersOn: true,
    services: { follower },
    tip: async () => tip,
    nonceWindow: async () => ({ height: 260n, nextNonce: 0n, gaps: [{ from: newOrder(250n, 0n), to: 1n << 64n }] }),
    exitStatus: async () => ({ tip, opened: true, turn: 0n, exitHeight: 0n }),
    executedAt: async () => new Map(),
    payouts: async () => [],
    submit: async () => 301n,
  } as unknown as Network;
  const sending = new Transfers(network, vendor, memoryStore()).send(buyer, 50n, { order: first });
  return sending.then(({ state }) => state, codeOf);
}

for (const [source, hasIndex] of Object.entries({ "the index": true, "her history": false })) {
  test(`a later order with its number stops it, by ${source}`, async () => {
    assert.equal(await sendAfter(newOrder(280n, 5n), hasIndex), "other_layer");
  });

  test(`another number or an earlier order does not, by ${source}`, async () => {
    assert.equal(await sendAfter(newOrder(280n, 6n), hasIndex), "sent");
    assert.equal(await sendAfter(newOrder(190n, 5n), hasIndex), "sent");
  });
}
