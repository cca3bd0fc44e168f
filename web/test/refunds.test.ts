// N771: what a refund rests on, with a follower that hides or invents one. It needs no cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Network, prepareRefund } from "../src/client";
import type { Execution } from "../src/client/network";
import { newOrder, orderAfter } from "../src/client/orders";
import { amendsNumber } from "../src/client/refunds";
import { named } from "./harness";
import { knownBug } from "./knownbug";

const [rider, kiosk, office] = [named("alice"), named("kiosk"), named("metro")];
const sale = { id: "0000005".padEnd(64, "f"), kind: "pay", from: rider.key, to: kiosk.key, amount: 3_20n } as const;
const [block, expiry] = [1000n, 5000n];
const order = newOrder(block, amendsNumber(sale.id));
const top = 2n ** 64n - 1n;
const windows = {
  untouched: [],
  used: [
    { from: newOrder(0n, 0n), to: order },
    { from: orderAfter(order), to: top },
  ],
  forgotten: [{ from: newOrder(2000n, 0n), to: top }],
};

function refundBy(from: string, batchHeight: bigint) {
  return { id: "refund", batchHeight, request: { kind: "pay", from, to: rider.key, amount: 3_20n, nonce: order } };
}

/** The follower says that there is a refund at position 2, or not. The base node has `executed` there. */
function prepare(window: keyof typeof windows, height: bigint, says: boolean, executed?: object, claimed = {}) {
  const runs = new Map<bigint, unknown>([
    [1n, { id: sale.id, batchHeight: block, request: { ...sale, nonce: 1n, expiry } }],
  ]);
  if (executed) runs.set(2n, executed);
  const follower = {
    getStatus: async () => ({ receipts: [{ position: 1n }] }),
    findPayments: async () => ({ height, receipts: says ? [{ ...sale, id: "refund", position: 2n }] : [] }),
  };
  const network = {
    services: { follower },
    tip: async () => ({ height }),
    payouts: async () => [],
    nonceWindow: async () => ({ nextNonce: 0n, gaps: windows[window] }),
    executedAt: async (places: bigint[]) =>
      new Map([...runs].filter(([at]) => places.includes(at))) as Map<bigint, Execution>,
  };
  return prepareRefund(network as unknown as Network, { ...sale, ...claimed });
}

test("a refund has one order and the sale's expiry, whatever the follower says", async () => {
  assert.deepEqual(await prepare("untouched", expiry, false), { order, expiry });
  assert.deepEqual(await prepare("untouched", expiry, true), { order, expiry });
  await assert.rejects(prepare("untouched", block + 63n, false), { code: "too_early" });
  await assert.rejects(prepare("untouched", expiry, false, undefined, { from: office.key }), { code: "bad_proof" });
});

test("a refund that is hidden is not paid again", async () => {
  const own = refundBy(kiosk.key, 1100n);
  assert.equal(await prepare("used", 1200n, true, own), undefined);
  await assert.rejects(prepare("used", 1200n, false, own), { code: "refund_unknown", order: undefined });
  await assert.rejects(prepare("forgotten", 3000n, false, own), { code: "refund_unknown", order: newOrder(2000n, 5n) });

  const offices = refundBy(office.key, expiry + 200n);
  assert.equal(await prepare("untouched", expiry + 300n, true, offices), undefined);
  await assert.rejects(prepare("untouched", expiry + 1n, false), { code: "refund_unknown", order });
});

test("a refund that is invented, or a stranger's payment, is not taken for one", async () => {
  await assert.rejects(prepare("forgotten", 3000n, true), { code: "refund_unknown" });
  await assert.rejects(prepare("forgotten", 3000n, true, refundBy(office.key, 1100n)), { code: "refund_unknown" });
});

test("a sale whose refund's order has refunded another payer can still be refunded", knownBug("N1140"), async () => {
  const twins = refundBy(kiosk.key, 1100n);
  twins.request.to = named("bob").key;
  const answer = await prepare("used", 1200n, false, twins).catch((error: { order?: bigint }) => error);
  assert.notEqual(answer?.order, undefined);
});
