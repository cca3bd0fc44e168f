// On a chain with no room for its payee's account, a withdrawal goes back to its sender, and is not called paid (N1665).
// The nodes here are stand-ins.

import assert from "node:assert/strict";
import { test } from "node:test";
import { formatOrder, type Header, memoryStore, type Network } from "../src/client";
import { type Receipt, Stage } from "../src/client/gen/kestrel/v1/follower_pb";
import { newOrder } from "../src/client/orders";
import { Outbox, type Outgoing } from "../src/client/outbox";
import { PaidLog } from "../src/client/paidlog";
import { checkReceipts } from "../src/client/receipts";
import { summarize, Tracker } from "../src/client/tracker";
import { named } from "./harness";

const [id, from, to, nonce] = ["01".repeat(32), named("alice").key, named("kiosk").key, newOrder(100n, 5n)];
const request = { kind: "burn", from, to, amount: 20_00n, nonce, expiry: 900n } as const;
const tip = { height: 300n, fork: 0n, clock: 236n, settled: { height: 236n } } as Header;
const place = { stage: Stage.CLAIMED, batchHeight: 110n, position: 3n, burnIndex: 0n };
const receipt = { ...request, ...place, id, order: formatOrder(nonce) } as unknown as Receipt;

/** What her history, her wallet and another try of its order each say of a burn that has been claimed. */
async function statesOf(exists: boolean, fork = 0n): Promise<string[]> {
  const follower = {
    getStatus: async () => ({ receipts: [receipt], height: tip.height, prunedHeight: 0n }),
    getHistory: async () => ({ receipts: [receipt], cursor: "" }),
    findPayments: async () => ({ receipts: [], height: tip.height }),
  };
  const claim = { burn: id, amount: request.amount, proof: { index: 0n } };
  const network = {
    services: { follower },
    tip: async () => ({ ...tip, fork }),
    baseAccount: async () => ({ exists }),
    nonceWindow: async () => ({ height: 260n, clock: 196n, gaps: [{ from: newOrder(250n, 0n), to: 1n << 64n }] }),
    exitStatus: async () => ({ tip, opened: true, turn: 0n, exitHeight: 0n }),
    executedAt: async () => new Map([[3n, { id, request, batchHeight: 110n }]]),
    executedFromQueue: async () => new Map(),
    burnAt: async () => claim,
    burnsFor: async () => ({ tip, burns: [{ claim, paidHeight: 290n }] }),
    payouts: async (indexes: bigint[]) => indexes.map(() => 290n),
  } as unknown as Network;
  const store = memoryStore();
  const tracker = new Tracker(network, from, new Outbox(store, "", () => 0), new PaidLog(store, "", from), () => {});
  const own = { ...request, id, state: "confirmed", burnsFrom: 0n } as Outgoing;
  const bill = summarize({ ...own, id: "02".repeat(32), kind: "pay", state: "unknown" });
  const answers = [
    checkReceipts(network, [receipt], tip),
    tracker.follow(tip, [own]),
    tracker.withPayments([bill], tip),
  ];
  return (await Promise.all(answers)).map(([answer]) => answer!.state);
}

test("with no account for its payee", async () => {
  assert.deepEqual(await statesOf(false), ["returned", "returned", "declined"]);
});

test("with one", async () => assert.deepEqual(await statesOf(true), ["claimed", "claimed", "repeat"]));

test("a reorg may have taken both the claim and the account", async () => {
  assert.deepEqual(await statesOf(false, 1n), ["final", "final", "repeat"]);
});
