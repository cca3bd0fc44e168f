// Nothing is sent unasked unless a fresh and whole search shows that no other payment has taken its place. The nodes
// here are stand-ins, and only a test moves the clock.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { KestrelError, memoryStore, type Network, Transfers, Wallet } from "../src/client";
import { concat, u32, u64 } from "../src/client/bytes";
import { newOrder } from "../src/client/orders";
import { Purchases } from "../src/client/purchases";
import { signRequest } from "../src/client/transactions";
import { isLaterNews } from "../src/ui/words";
import { named } from "./harness";
import { knownBug } from "./knownbug";

const [chain, payer, to] = ["00".repeat(32), named("alice"), named("kiosk").key];
const mayBeReplaced = true;
const noAnswer = () => Promise.reject(new KestrelError("outcome_unknown"));
const nextBill = signRequest(chain, payer, { kind: "transfer", to, amount: 20_00n, nonce: 1n, expiry: 900n });

/** A chain at block 100, on which no sending gets an answer. */
function standIns(t: TestContext) {
  const world = {
    nowMs: 1e12,
    height: 100n,
    /** The first block of the second fork. */
    forkedAt: 1000n,
    /** The block that has another device's payment to the payee. */
    paidAt: 0n,
    confirmed: 100_00n as bigint | undefined,
    opened: true,
    clock: 30n,
    sendings: 0,
    onSending() {},
    onSearch() {},
  };
  t.mock.method(Date, "now", () => world.nowMs);
  const header = (height: bigint) => ({
    height,
    fork: height < world.forkedAt ? 0n : 1n,
    batchNumber: 7n,
    batchClock: 30n,
    clock: world.clock,
    settled: { height: 0n, burns: 0n },
  });
  const send = () => (world.sendings++, world.onSending(), noAnswer());
  async function getBlock({ height }: { height: bigint }) {
    world.onSearch();
    const body = height === world.paidAt ? [u32(nextBill.length), nextBill] : [];
    const block = concat(u64(height), new Uint8Array(360), ...body);
    return { block, size: BigInt(block.length) };
  }
  const getConfirmedAccount = async () => (world.confirmed === undefined ? noAnswer() : { balance: world.confirmed });
  const network = {
    params: { chain },
    ordersOn: true,
    services: {
      base: { getBlock },
      gateway: { pay: send, getConfirmedAccount },
      follower: { getAccount: async () => ({ posted: { balance: 100_00n } }) },
    },
    tip: async () => header(world.height),
    header: async (height: bigint) => header(height),
    baseAccount: async () => ({ opened: world.opened }),
    exitStatus: async () => ({ tip: header(world.height), opened: true, turn: 0n, exitHeight: 0n, depositHeight: 1n }),
    rollupAccount: async () => ({ open: true }),
    find: async () => undefined,
    submit: send,
  } as unknown as Network;
  return { world, network, store: memoryStore() };
}

type World = ReturnType<typeof standIns>["world"];

/** What `tend` does with a transfer that had no answer, two blocks and a change later. */
async function tendAfter(t: TestContext, change: (world: World) => unknown, intent = {}) {
  const { world, network, store } = standIns(t);
  const transfers = new Transfers(network, payer, store);
  await transfers.send(to, 20_00n, { mayBeReplaced, ...intent });
  world.height += 2n;
  change(world);
  await transfers.tend();
  await transfers.tend();
  const { paused, failure } = transfers.list()[0]!;
  if (world.sendings > 1) return "sent";
  return paused ? "paused" : failure;
}

const unknown = "replacement_unknown";
const changes: Record<string, [Partial<World>, string]> = {
  "nothing has happened": [{}, "sent"],
  "she paid its payee just before": [{ paidAt: 100n }, "sent"],
  "she has paid its payee since": [{ paidAt: 101n }, "paused"],
  "the operator has confirmed what it has not posted (N1661)": [{ confirmed: 80_00n }, unknown],
  "the operator is silent (N1661)": [{ confirmed: undefined }, unknown],
  "it is silent, and she has no rollup account": [{ confirmed: undefined, opened: false }, "sent"],
  "it is silent, and a fallback had passed it": [{ confirmed: undefined, clock: 31n }, "sent"],
  "a reorg has put a payment below the signing (N1662)": [{ forkedAt: 63n, paidAt: 63n }, unknown],
  "a reorg has not reached her earlier payment": [{ forkedAt: 63n, paidAt: 62n }, "sent"],
};
for (const [name, [change, want]] of Object.entries(changes)) {
  test(`a transfer with no answer, when ${name}: ${want}`, async (t) => {
    assert.equal(await tendAfter(t, (world) => Object.assign(world, change)), want);
  });
}

test("a named expiry does not move the search (N1662)", async (t) => {
  assert.equal(await tendAfter(t, (world) => (world.paidAt = 90n), { expiry: 200n }), "sent");
});

test("a search during which the phone slept rules nothing out (N1660)", async (t) => {
  const sleepInEachSearch = (world: World) => {
    world.onSearch = () => {
      world.height++;
      world.nowMs += 60_000;
    };
  };
  assert.equal(await tendAfter(t, sleepInEachSearch), unknown);
});

test("a phone that slept between two tries does not send a bill that has been replaced (N1660)", async (t) => {
  const { world, network, store } = standIns(t);
  world.onSending = () => Object.assign(world, { nowMs: world.nowMs + 10_000, height: 102n, paidAt: 101n });
  const { state, paused } = await new Wallet(network, payer, store).pay(to, 20_00n, { mayBeReplaced });
  assert.deepEqual([world.sendings, state, paused], [1, "sending", true]);
});

test("the tries that follow her press need no search", async (t) => {
  const { world, network, store } = standIns(t);
  world.confirmed = undefined;
  await new Wallet(network, payer, store).pay(to, 20_00n, { mayBeReplaced });
  assert.equal(world.sendings, 4);
});

for (const [name, change] of Object.entries({ has: { paidAt: 101n }, "may have": { confirmed: 80_00n } })) {
  test(`another purchase does not send a payment that ${name} been replaced, and her word does (N1663)`, async (t) => {
    const { world, network, store } = standIns(t);
    const { id } = await new Wallet(network, payer, store).pay(to, 20_00n, {
      mayBeReplaced,
      drawn: newOrder(100n, 5n),
    });
    Object.assign(world, { height: 102n, sendings: 0 }, change);
    const wallet = new Wallet(network, payer, store);
    await assert.rejects(wallet.pay(to, 1_00n), { code: "already_sent" });
    assert.deepEqual([world.sendings, new Purchases(network, payer, store).outbox.list().length], [0, 1]);
    await wallet.sendAgain(id);
    assert.equal(world.sendings, 4);
  });
}

test("her word that she still owes a payment covers no later one (N1667)", async (t) => {
  const { world, network, store } = standIns(t);
  const wallet = new Wallet(network, payer, store);
  const { id } = await wallet.pay(to, 20_00n, { mayBeReplaced });
  wallet.pause(id);
  await wallet.sendAgain(id);
  Object.assign(world, { height: 102n, paidAt: 101n, sendings: 0 });
  await assert.rejects(wallet.pay(to, 1_00n), { code: "already_sent" });
  assert.deepEqual([world.sendings, wallet.list()[0]!.paused], [0, true]);
});

test("nor does her word of a transfer (N1667)", async (t) => {
  const { world, network, store } = standIns(t);
  const transfers = new Transfers(network, payer, store);
  const { id } = await transfers.send(to, 20_00n, { mayBeReplaced });
  world.confirmed = undefined;
  await transfers.tend();
  transfers.vouch(id);
  await transfers.tend();
  assert.equal(world.sendings, 2);
  Object.assign(world, { nowMs: world.nowMs + 10_000, height: 102n, paidAt: 101n });
  await transfers.tend();
  assert.deepEqual([world.sendings, transfers.list()[0]!.paused], [2, true]);
});

test("an open receipt learns that its payment has been paused (N1666)", async (t) => {
  const { network, store } = standIns(t);
  const wallet = new Wallet(network, payer, store);
  const first = await wallet.pay(to, 20_00n, { mayBeReplaced });
  assert.equal(isLaterNews(wallet.list()[0]!, first), false);
  wallet.pause(first.id);
  assert.equal(isLaterNews(wallet.list()[0]!, first), true);
});

test("her word of a transfer does not outlast a dead signal (N1668)", async (t) => {
  const { world, network, store } = standIns(t);
  const transfers = new Transfers(network, payer, store);
  transfers.vouch((await transfers.send(to, 20_00n, { mayBeReplaced })).id);
  t.mock.method(network, "tip", noAnswer, { times: 1 });
  await assert.rejects(transfers.tend());
  Object.assign(world, { nowMs: world.nowMs + 10_000, height: 102n, paidAt: 101n });
  await transfers.tend();
  assert.deepEqual([world.sendings, transfers.list()[0]!.paused], [1, true]);
});

test("nor does Send again (N1668)", async (t) => {
  const { world, network, store } = standIns(t);
  network.isOpenOnBase = async () => true;
  const wallet = new Wallet(network, payer, store);
  const { id } = await wallet.pay(to, 20_00n, { mayBeReplaced, order: newOrder(100n, 5n) });
  Object.assign(world, { height: 102n, paidAt: 101n, sendings: 0 });
  const hang = () => ((world.nowMs += 10_000), noAnswer());
  t.mock.method(network, "tip", hang, { times: 2 });
  const { paused } = await wallet.sendAgain(id);
  assert.deepEqual([world.sendings, paused], [0, true]);
});

test("a refused put-back that cannot be tried again asks her (N1669)", async (t) => {
  const { world, network, store } = standIns(t);
  const transfers = new Transfers(network, payer, store);
  const { id } = await transfers.send(to, 20_00n, { mayBeReplaced });
  world.forkedAt = 100n;
  t.mock.method(network, "submit", () => Promise.reject(new KestrelError("insufficient_funds")), { times: 1 });
  await transfers.tend();
  assert.equal(transfers.list()[0]!.state, "reverted");
  world.confirmed = undefined;
  await transfers.tend();
  assert.deepEqual([world.sendings, transfers.list()[0]!.failure], [1, unknown]);
  world.height += 50n;
  transfers.vouch(id);
  await transfers.tend();
  assert.equal(world.sendings, 2);
});

test("a poll that is under way takes up at once a transfer that she vouches for (N1670)", async (t) => {
  const { world, network, store } = standIns(t);
  const transfers = new Transfers(network, payer, store);
  const payees = [to, named("bob").key, named("carol").key];
  for (const payee of payees) await transfers.send(payee, 20_00n, { mayBeReplaced });
  world.sendings = 0;
  let searches = 0;
  t.mock.method(network.services.gateway, "getConfirmedAccount", () => {
    if (searches++ === 0) transfers.vouch(transfers.list()[0]!.id);
    world.nowMs += 40_000;
    return noAnswer();
  });
  await transfers.tend();
  assert.equal(world.sendings, 1);
});

test("her word does not outlast a link that hangs", knownBug("N1671"), async (t) => {
  const { world, network, store } = standIns(t);
  const transfers = new Transfers(network, payer, store);
  transfers.vouch((await transfers.send(to, 20_00n, { mayBeReplaced })).id);
  Object.assign(world, { nowMs: world.nowMs + 16_000, height: 102n, paidAt: 101n });
  await transfers.tend();
  assert.equal(world.sendings, 1);
});
