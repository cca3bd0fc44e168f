// Whoever has seen a payment can have it charged after its payee has said that nothing came. The page stops her
// before she repeats it, once for each such payment (N399, N470).

import { create } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  deepestReorg,
  KestrelError,
  memoryStore,
  Network,
  type Services,
  Signer,
  Transfers,
  Wallet,
} from "../src/client";
import { GetConfirmationResponseSchema, PayResponseSchema } from "../src/client/gen/kestrel/v1/gateway_pb";
import { Cluster, eventually, named, testTimeoutMs } from "./harness";
import { knownBug } from "./knownbug";

const metro = named("metro").key;
const kiosk = named("kiosk").key;
/** No request of this cluster runs here. */
const lostPosition = 1_000_000n;

let cluster: Cluster;
let honest: Services;

before(async () => {
  cluster = await Cluster.start();
  honest = cluster.network.services;
  await cluster.mine(45n);
});
after(() => cluster?.stop());

const tend = (wallet: Wallet) => eventually(async () => wallet.tend(await cluster.network.tip()));
const refuse = (code: string) => () => Promise.reject(new KestrelError(code));
const saying = (answer: { position?: bigint; dropped?: string }) => async () =>
  create(GetConfirmationResponseSchema, answer);

/** A wallet whose gateway confirms what it is sent, runs none of it, and answers questions as `fate.of` does. */
async function forgetful(rider: Signer, position = lostPosition) {
  const kept: Uint8Array[] = [];
  const fate: { of: Services["gateway"]["getConfirmation"] } = { of: saying({ position }) };
  const gateway: Services["gateway"] = {
    ...honest.gateway,
    pay: async ({ request }) => (kept.push(request!), create(PayResponseSchema, { position })),
    getConfirmation: (call) => fate.of(call),
  };
  const wallet = new Wallet(await eventually(() => Network.open({ ...honest, gateway })), rider, memoryStore());
  return { wallet, kept, fate };
}

/** Has somebody else take requests to the honest operator, and returns the last one's position. */
async function putBack(requests: Uint8Array[]): Promise<bigint> {
  let position = 0n;
  for (const request of requests) ({ position } = await eventually(() => honest.gateway.pay({ request, attempt: 1n })));
  return position;
}

function mineUntilFinal(position: bigint): Promise<void> {
  return cluster.mineUntil(async () => assert((await cluster.network.tip()).settled.position > position, "not final"));
}

/** Checks that each order is stopped once, and then goes through. */
async function stopsEachOnce(amounts: bigint[], code: string, order: (amount: bigint) => Promise<unknown>) {
  for (const amount of amounts) {
    await assert.rejects(order(amount), { code });
    await order(amount);
  }
}

test("each payment that the operator is silent about stops its own repeat, and no payment to another", async () => {
  const { wallet, kept, fate } = await forgetful(named("alice"));
  for (const amount of [20_00n, 15_00n]) await wallet.pay(metro, amount);
  fate.of = refuse("unavailable");
  await wallet.pay(kiosk, 20_00n);
  for (const amount of [20_00n, 15_00n]) await assert.rejects(wallet.pay(metro, amount), { code: "check_unanswered" });
  assert.equal(kept.length, 3);
  await wallet.pay(metro, 15_00n);
});

test("a silence as short as a failover stops nothing", async () => {
  const { wallet, fate } = await forgetful(named("alice"));
  await wallet.pay(metro, 20_00n);
  const answers = fate.of;
  fate.of = () => ((fate.of = answers), refuse("unavailable")());
  await wallet.pay(metro, 20_00n);
});

test("nor does silence about a payment that is posted", async () => {
  const gateway = { ...honest.gateway, getConfirmation: refuse("unavailable") };
  const wallet = new Wallet(
    await eventually(() => Network.open({ ...honest, gateway })),
    named("kiosk"),
    memoryStore(),
  );
  await wallet.pay(metro, 1_00n);
  await cluster.mineUntil(async () => assert.match((await tend(wallet))[0]!.state, /posted|final/));
  await wallet.pay(metro, 1_00n);
});

test("a page that is out of sight does not use up that stop", async () => {
  const { wallet, fate } = await forgetful(named("alice"));
  await wallet.pay(metro, 20_00n);
  fate.of = refuse("unavailable");
  const hidden = { checkStillWanted() {}, willSend() {}, isWatching: () => false };
  await assert.rejects(wallet.pay(metro, 20_00n, hidden), { code: "check_unanswered" });
  await stopsEachOnce([20_00n], "check_unanswered", (amount) => wallet.pay(metro, amount));
});

test("an operator that keeps moving a payment stops her only once", async () => {
  const { wallet, fate } = await forgetful(named("alice"));
  await wallet.pay(metro, 20_00n);
  let position = lostPosition;
  fate.of = () => saying({ position: ++position })();
  await stopsEachOnce([20_00n], "check_resent", (amount) => wallet.pay(metro, amount));
});

test("neither silence nor a new position stops a withdrawal", async () => {
  const { wallet, kept, fate } = await forgetful(named("alice"));
  await wallet.withdraw(1_00n);
  for (fate.of of [refuse("unavailable"), saying({ position: 7n })]) await wallet.withdraw(1_00n);
  assert.equal(kept.length, 3);
});

for (const [name, isFinal, polls, position] of [
  ["bob", false, false, lostPosition],
  ["carol", false, true, lostPosition],
  ["dave", true, false, 0n], // which an earlier payment has taken
  ["erin", true, true, lostPosition],
] as const) {
  const when = `${isFinal ? "is final" : "is confirmed"} ${polls ? "at her first poll" : "before any poll"}`;
  test(`a lost payment that somebody has put back, and that ${when}, stops its repeat`, async () => {
    const { wallet, kept, fate } = await forgetful(named(name), position);
    await wallet.pay(metro, 20_00n);
    const newPosition = await putBack(kept);
    fate.of = saying({ position: newPosition });
    if (isFinal) await mineUntilFinal(newPosition);
    if (polls) await tend(wallet);
    await stopsEachOnce([20_00n], "check_resent", (amount) => wallet.pay(metro, amount));
  });
}

test("and so does one that is put back at the very same position (N401)", knownBug("N401"), async () => {
  const { id } = await new Wallet(cluster.network, named("alice"), memoryStore()).pay(kiosk, 1n);
  const next = (await honest.gateway.getConfirmation({ id })).position + 1n;
  const { wallet, kept } = await forgetful(named("alice"), next);
  await wallet.pay(metro, 20_00n);
  assert.equal(await putBack(kept), next);
  await assert.rejects(wallet.pay(metro, 20_00n), { code: "check_resent" });
});

/** She is told that two payments were dropped, and both are then charged. */
async function dropAndCharge(rider: Signer) {
  const { wallet, kept, fate } = await forgetful(rider);
  for (const amount of [20_00n, 15_00n]) await wallet.pay(metro, amount);
  fate.of = saying({ dropped: "insufficient_funds" });
  await tend(wallet);
  await mineUntilFinal(await putBack(kept));
  fate.of = saying({ position: lostPosition });
  return wallet;
}

test("each of two payments that were turned away and then charged stops its own repeat", async () => {
  const wallet = await dropAndCharge(named("frank"));
  await stopsEachOnce([20_00n, 15_00n], "check_declined", (amount) => wallet.pay(metro, amount));
  await wallet.pay(metro, 1_00n);
});

test("and a payment to somebody else does not use up their stops", async () => {
  const wallet = await dropAndCharge(named("ferry"));
  await stopsEachOnce([1_00n], "check_declined", (amount) => wallet.pay(kiosk, amount));
  await stopsEachOnce([20_00n, 15_00n], "check_declined", (amount) => wallet.pay(metro, amount));
});

test("two late charges stop two repeats of one amount, and nothing else a second time (N470)", async () => {
  const wallet = await dropAndCharge(named("carol"));
  await stopsEachOnce([21_00n], "check_declined", (amount) => wallet.pay(metro, amount));
  await wallet.pay(kiosk, 21_00n);
  await wallet.withdraw(21_00n);
  await stopsEachOnce([21_00n], "check_declined", (amount) => wallet.pay(metro, amount));
  await wallet.pay(metro, 21_00n);
});

test("so do two payments that have moved (N470)", async () => {
  const { wallet, fate } = await forgetful(named("alice"));
  for (const amount of [20_00n, 15_00n]) await wallet.pay(metro, amount);
  fate.of = saying({ position: lostPosition + 1n });
  await tend(wallet);
  await assert.rejects(wallet.pay(metro, 21_00n), { code: "check_resent" });
  const { id } = await wallet.pay(metro, 21_00n);
  wallet.forget(id); // or it would have moved too
  await assert.rejects(wallet.pay(metro, 21_00n), { code: "check_resent" });
  await wallet.pay(metro, 21_00n);
});

test("and two that the operator is silent about (N470)", async () => {
  const { wallet, fate } = await forgetful(named("alice"));
  const ids = [(await wallet.pay(metro, 20_00n)).id, (await wallet.pay(metro, 15_00n)).id];
  const answers = fate.of;
  fate.of = (call) => (ids.includes(call.id!) ? refuse("unavailable")() : answers(call));
  await stopsEachOnce([21_00n, 21_00n], "check_unanswered", (amount) => wallet.pay(metro, amount));
  await wallet.pay(metro, 21_00n);
});

test("if she gives up at a stop, a second payment of that very amount still stops its own repeat", async () => {
  const { wallet, fate } = await forgetful(named("alice"));
  for (const amount of [2_75n, 2_75n]) await wallet.pay(metro, amount);
  fate.of = saying({ position: lostPosition + 1n });
  await assert.rejects(wallet.pay(metro, 2_75n), { code: "check_resent" });
  await stopsEachOnce([2_75n], "check_resent", (amount) => wallet.pay(metro, amount));
});

/** A base node that keeps what it is sent, and refuses it while `node.refuses`. */
async function watched() {
  const node = { seen: [] as Uint8Array[], refuses: false };
  const submit: Services["base"]["submit"] = (call) => {
    if (node.refuses) return refuse("insufficient_funds")();
    node.seen.push(...call.transactions!);
    return honest.base.submit(call);
  };
  return { node, network: await eventually(() => Network.open({ ...honest, base: { ...honest.base, submit } })) };
}

/** Has a reorg drop some requests once a block has them, and waits until `states` shows that. */
async function drop(ids: string[], states: () => Promise<{ state: string }[]>, meanwhile = () => {}): Promise<void> {
  const allAre = (wanted: RegExp) =>
    eventually(async () => (await states()).forEach(({ state }) => assert.match(state, wanted)));
  await allAre(/queued|sent/);
  meanwhile();
  await cluster.console.reorg({ depth: deepestReorg, drop: true }, { timeoutMs: testTimeoutMs });
  for (const id of ids) await eventually(async () => assert.equal(await cluster.network.find(id), undefined));
  await allAre(/reverted|declined/);
}

async function submitAgain(requests: Uint8Array[], ids: string[]): Promise<void> {
  await eventually(async () => {
    for (const request of requests) await cluster.network.submit(request).catch(() => {});
    for (const id of ids) assert.notEqual(await cluster.network.find(id), undefined);
  });
}

const baseBalance = async (key: string) => (await eventually(() => cluster.network.baseAccount(key))).balance;

test("so does each of two top-ups", async () => {
  const { node, network } = await watched();
  const wallet = new Wallet(network, named("bob"), memoryStore());
  const ids = [(await wallet.topUp(20_00n)).id, (await wallet.topUp(15_00n)).id];
  await drop(ids, () => tend(wallet));
  await submitAgain(node.seen, ids);
  await stopsEachOnce([20_00n, 15_00n], "check_declined", async (amount) =>
    assert.match((await wallet.topUp(amount)).state, /queued|sending/),
  );
});

test("and each of two transfers", async () => {
  const { node, network } = await watched();
  const [shop, transfers] = [new Signer().key, new Transfers(network, named("carol"), memoryStore())];
  const send = async (amount: bigint) => (await transfers.send(shop, amount)).id;
  const ids = [await send(20_00n), await send(15_00n)];
  const states = () => transfers.tend().then(() => transfers.list());
  await drop(ids, states, () => (node.refuses = true));
  node.refuses = false;
  await submitAgain(node.seen, ids);
  await eventually(() => transfers.tend());
  await stopsEachOnce([20_00n, 15_00n], "check_declined", send);
  await eventually(async () => (await transfers.tend(), assert.equal(await baseBalance(shop), 70_00n)));
});

test("two transfers that were declined and then charged stop two repeats of one amount (N470)", async () => {
  await cluster.mine(deepestReorg + 1n); // so the reorg takes nothing of an earlier test's
  const { node, network } = await watched();
  const [shop, transfers] = [new Signer().key, new Transfers(network, named("dave"), memoryStore())];
  const send = async (amount: bigint) => (await transfers.send(shop, amount)).id;
  const ids = [await send(20_00n), await send(15_00n)];
  const states = () => transfers.tend().then(() => transfers.list());
  await drop(ids, states, () => (node.refuses = true));
  node.refuses = false;
  await submitAgain(node.seen, ids);
  await eventually(() => transfers.tend());
  await stopsEachOnce([21_00n, 21_00n], "check_declined", send);
  await send(21_00n);
});
