// Whoever has seen a payment can have it charged after its payee has said that nothing came. Her repeat names
// its order, and so is not charged too, and no other purchase is held up (N399, N401, N470).

import { create } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  type Activity,
  deepestReorg,
  KestrelError,
  memoryStore,
  Network,
  type Order,
  type Services,
  Signer,
  Transfers,
  Wallet,
} from "../src/client";
import { GetConfirmationResponseSchema, PayResponseSchema } from "../src/client/gen/kestrel/v1/gateway_pb";
import { cash, isToldOfEarlier } from "./bills";
import { Cluster, eventually, named } from "./harness";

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

const confirmed = async ({ key }: Signer) =>
  (await eventually(() => honest.gateway.getConfirmedAccount({ key }))).balance;
const tend = (wallet: Wallet) => eventually(async () => wallet.tend(await cluster.network.tip()));
const refuse = (code: string) => () => Promise.reject(new KestrelError(code));
const saying = (answer: { position?: bigint; dropped?: string }) => async () =>
  create(GetConfirmationResponseSchema, answer);

/** A wallet whose gateway confirms what it is sent, runs none of it until it is honest, and answers as `fate.of`. */
async function forgetful(rider: Signer, position = lostPosition) {
  const kept: Uint8Array[] = [];
  const fate: { of: Services["gateway"]["getConfirmation"]; isHonest?: boolean } = { of: saying({ position }) };
  const gateway: Services["gateway"] = {
    ...honest.gateway,
    async pay(call) {
      kept.push(call.request!);
      return fate.isHonest ? honest.gateway.pay(call) : create(PayResponseSchema, { position });
    },
    getConfirmation: (call) => fate.of(call),
  };
  const wallet = new Wallet(await eventually(() => Network.open({ ...honest, gateway })), rider, memoryStore());
  const before = await confirmed(rider);
  /** What she has paid, once all that she signed has been presented. */
  async function charged(): Promise<bigint> {
    await cash(cluster, kept);
    return before - (await confirmed(rider));
  }
  return { wallet, kept, fate, charged };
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

async function payEach(wallet: Wallet, amounts: bigint[]): Promise<Activity[]> {
  const payments = [];
  for (const amount of amounts) payments.push(await wallet.pay(metro, amount));
  return payments;
}

/** Checks that the repeat of each payment is stopped, with its own amount or another. */
async function stopsEach(wallet: Wallet, payments: Activity[], other?: bigint): Promise<void> {
  for (const { amount, order } of payments) await isToldOfEarlier(wallet.pay(metro, other ?? amount, { order }));
}

test("each payment that the operator is silent about stops its own repeat, and no payment to another", async () => {
  const { wallet, kept, fate, charged } = await forgetful(named("alice"));
  const payments = await payEach(wallet, [2_00n, 1_50n]);
  fate.of = refuse("unavailable");
  await wallet.pay(kiosk, 2_00n);
  await stopsEach(wallet, payments);
  assert.equal(kept.length, 3);
  await wallet.pay(metro, 1_50n);
  assert.equal(await charged(), 7_00n);
});

test("a silence as short as a failover stops nothing", async () => {
  const { wallet, fate, charged } = await forgetful(named("alice"));
  await wallet.pay(metro, 2_00n);
  const answers = fate.of;
  fate.of = () => ((fate.of = answers), refuse("unavailable")());
  await wallet.pay(metro, 2_00n);
  assert.equal(await charged(), 4_00n);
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
  const { wallet, fate, charged } = await forgetful(named("alice"));
  const payments = await payEach(wallet, [2_00n]);
  fate.of = refuse("unavailable");
  for (let presses = 0; presses < 3; presses++) await stopsEach(wallet, payments); // nothing uses it up
  assert.equal(await charged(), 2_00n);
});

test("an operator that keeps moving a payment stops only its repeat", async () => {
  const { wallet, fate, charged } = await forgetful(named("alice"));
  const payments = await payEach(wallet, [2_00n]);
  let position = lostPosition;
  fate.of = () => saying({ position: ++position })();
  await stopsEach(wallet, payments);
  await wallet.pay(metro, 2_00n);
  assert.equal(await charged(), 4_00n);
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
    const { wallet, kept, fate, charged } = await forgetful(named(name), position);
    const { order } = await wallet.pay(metro, 20_00n);
    const newPosition = await putBack(kept);
    fate.of = saying({ position: newPosition });
    if (isFinal) await mineUntilFinal(newPosition);
    if (polls) await tend(wallet);
    fate.isHonest = true;
    await isToldOfEarlier(wallet.pay(metro, 20_00n, { order }));
    assert.equal(await charged(), 20_00n);
    assert.equal((await wallet.pay(metro, 1_00n)).state, "confirmed");
  });
}

test("and so does one that is put back at the very same position (N401)", async () => {
  const { id } = await new Wallet(cluster.network, named("alice"), memoryStore()).pay(kiosk, 1n);
  const next = (await honest.gateway.getConfirmation({ id })).position + 1n;
  const { wallet, kept, charged } = await forgetful(named("alice"), next);
  const payments = await payEach(wallet, [20_00n]);
  assert.equal(await putBack(kept), next);
  await stopsEach(wallet, payments);
  assert.equal(await charged(), 20_00n);
});

/** She is told that two payments were dropped, and both are then charged. */
async function dropAndCharge(rider: Signer) {
  const { wallet, kept, fate, charged } = await forgetful(rider);
  const payments = await payEach(wallet, [20_00n, 15_00n]);
  fate.of = saying({ dropped: "insufficient_funds" });
  await tend(wallet);
  await mineUntilFinal(await putBack(kept));
  fate.of = saying({ position: lostPosition });
  fate.isHonest = true;
  return { wallet, payments, charged };
}

test("each of two payments that were turned away and then charged stops its own repeat", async () => {
  const { wallet, payments, charged } = await dropAndCharge(named("frank"));
  for (const { amount } of payments) await isToldOfEarlier(wallet.pay(metro, amount)); // it need not name its order
  await wallet.pay(metro, 1_00n);
  assert.equal(await charged(), 36_00n);
});

test("and a payment to somebody else does not use up their stops", async () => {
  const { wallet, payments, charged } = await dropAndCharge(named("ferry"));
  await wallet.pay(kiosk, 1_00n);
  for (const { amount } of payments) await isToldOfEarlier(wallet.pay(metro, amount));
  assert.equal(await charged(), 36_00n);
});

test("two late charges stop two repeats of one amount, and nothing else a second time (N470)", async () => {
  const { wallet, charged } = await dropAndCharge(named("carol"));
  await isToldOfEarlier(wallet.pay(metro, 2_10n));
  await wallet.pay(kiosk, 2_10n);
  await wallet.withdraw(2_10n);
  await isToldOfEarlier(wallet.pay(metro, 2_10n));
  await wallet.pay(metro, 2_10n);
  assert.equal(await charged(), 35_00n + 3n * 2_10n);
});

test("so do two payments that have moved (N470)", async () => {
  const { wallet, fate, charged } = await forgetful(named("alice"));
  const payments = await payEach(wallet, [2_00n, 1_50n]);
  fate.of = saying({ position: lostPosition + 1n });
  await tend(wallet);
  await stopsEach(wallet, payments, 2_10n);
  await wallet.pay(metro, 2_10n);
  assert.equal(await charged(), 5_60n);
});

test("and two that the operator is silent about (N470)", async () => {
  const { wallet, fate, charged } = await forgetful(named("alice"));
  const payments = await payEach(wallet, [2_00n, 1_50n]);
  const answers = fate.of;
  fate.of = (call) => (payments.some(({ id }) => id === call.id) ? refuse("unavailable")() : answers(call));
  await stopsEach(wallet, payments, 2_10n);
  await wallet.pay(metro, 2_10n);
  assert.equal(await charged(), 5_60n);
});

test("if she gives up at a stop, a second payment of that very amount still stops its own repeat", async () => {
  const { wallet, fate, charged } = await forgetful(named("alice"));
  const payments = await payEach(wallet, [2_75n, 2_75n]);
  fate.of = saying({ position: lostPosition + 1n });
  await stopsEach(wallet, payments);
  assert.equal(await charged(), 5_50n);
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
  await cluster.console.reorg({ depth: deepestReorg, drop: true });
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
  const before = await baseBalance(named("bob").key);
  const ids = [(await wallet.topUp(20_00n)).id, (await wallet.topUp(15_00n)).id];
  await drop(ids, () => tend(wallet));
  await submitAgain(node.seen, ids);
  for (const amount of [20_00n, 15_00n]) await isToldOfEarlier(wallet.topUp(amount));
  assert.equal(before - (await baseBalance(named("bob").key)), 35_00n);
  assert.match((await wallet.topUp(15_00n)).state, /queued|sending/);
});

test("and each of two transfers", async () => {
  const { node, network } = await watched();
  const [shop, transfers] = [new Signer().key, new Transfers(network, named("carol"), memoryStore())];
  const send = (amount: bigint, order?: Order) => transfers.send(shop, amount, { order });
  const sent = [await send(20_00n), await send(15_00n)];
  const ids = sent.map(({ id }) => id);
  const states = () => transfers.tend().then(() => transfers.list());
  await drop(ids, states, () => (node.refuses = true));
  node.refuses = false;
  await submitAgain(node.seen, ids);
  await eventually(() => transfers.tend());
  for (const { amount, order } of sent) {
    await assert.rejects(send(amount, order), { code: "already_sent" });
    await send(amount);
  }
  await eventually(async () => (await transfers.tend(), assert.equal(await baseBalance(shop), 70_00n)));
});

test("two transfers that were declined and then charged stop two repeats of one amount (N470)", async () => {
  await cluster.mine(deepestReorg + 1n); // so the reorg takes nothing of an earlier test's
  const { node, network } = await watched();
  const [shop, transfers] = [new Signer().key, new Transfers(network, named("dave"), memoryStore())];
  const send = (amount: bigint, order?: Order) => transfers.send(shop, amount, { order });
  const sent = [await send(20_00n), await send(15_00n)];
  const ids = sent.map(({ id }) => id);
  const states = () => transfers.tend().then(() => transfers.list());
  await drop(ids, states, () => (node.refuses = true));
  node.refuses = false;
  await submitAgain(node.seen, ids);
  await eventually(() => transfers.tend());
  for (const { order } of sent) await assert.rejects(send(21_00n, order), { code: "already_sent" });
  await send(21_00n);
  await eventually(async () => (await transfers.tend(), assert.equal(await baseBalance(shop), 56_00n)));
});

test("a transfer is not called declined while a second reorg can mine it (N1366)", async () => {
  await cluster.mine(deepestReorg + 1n); // so the reorg takes nothing of an earlier test's
  const { node, network } = await watched();
  const [payer, shop] = [new Signer(), new Signer().key];
  await new Transfers(network, named("erin"), memoryStore()).send(payer.key, 10_00n);
  const transfers = new Transfers(network, payer, memoryStore());
  const { id, state } = await transfers.send(shop, 6_00n);
  assert.equal(state, "sent");
  const both = [...node.seen];

  await cluster.console.reorg({ depth: deepestReorg, drop: true });
  await eventually(async () => assert.equal(await network.find(id), undefined));
  await eventually(() => transfers.tend());
  const told = transfers.list()[0]!;

  await cluster.console.reorg({ depth: 1n, drop: true });
  await submitAgain(both, [id]);
  assert.equal(await baseBalance(shop), 6_00n);
  assert.notEqual(told.state, "declined", `it was declined as ${told.failure}, and then charged`);
});

/** A key whose 10.00 of base money the next reorg drops, a way to bring that back, and a shop. */
async function fundedForNow() {
  await cluster.mine(deepestReorg + 1n); // so the reorg takes nothing of an earlier test's
  const { node, network } = await watched();
  const payer = new Signer();
  const { id } = await new Transfers(network, named("erin"), memoryStore()).send(payer.key, 10_00n);
  const funding = [...node.seen];
  const fund = () => submitAgain(funding, [id]);
  await fund();
  return { network, payer, fund, shop: new Signer().key };
}

test("a refused put-back is tried again, unless she has since paid its payee (N1366)", async () => {
  const { network, payer, fund, shop } = await fundedForNow();
  const transfers = new Transfers(network, payer, memoryStore());
  const ids = [(await transfers.send(shop, 2_00n)).id, (await transfers.send(kiosk, 3_00n)).id];
  await drop(ids, () => transfers.tend().then(() => transfers.list()));
  await fund();
  await transfers.send(kiosk, 3_00n, { isNew: true });
  await eventually(async () => (await transfers.tend(), assert.equal(await baseBalance(shop), 2_00n)));
  assert.equal(await network.find(ids[1]!), undefined);
});

test("a transfer whose answer was lost before a reorg is not called declined either (N1366)", async (t) => {
  const { network, payer, shop } = await fundedForNow();
  const transfers = new Transfers(network, payer, memoryStore());
  const lost = (request: Uint8Array) =>
    eventually(() => cluster.network.submit(request)).then(refuse("outcome_unknown"));
  t.mock.method(network, "submit", lost, { times: 1 });
  assert.equal((await transfers.send(shop, 6_00n)).state, "sending");
  await cluster.console.reorg({ depth: deepestReorg, drop: true });
  await eventually(
    async () => (await transfers.tend(), assert.equal(transfers.list()[0]!.failure, "insufficient_funds")),
  );
  assert.equal(transfers.list()[0]!.state, "reverted");
});

test("nor is a top-up that she sends again (N1366)", async () => {
  const { network, payer } = await fundedForNow();
  const wallet = new Wallet(network, payer, memoryStore());
  const { id } = await wallet.topUp(6_00n, kiosk);
  await drop([id], () => tend(wallet));
  for (const again of [() => wallet.sendAgain(id), () => wallet.tryAgain(id)]) {
    const { state, failure } = await again();
    assert.deepEqual([state, failure], ["reverted", "insufficient_funds"]);
  }
});
