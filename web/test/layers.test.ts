// What the client says of an order is what became of it: on both layers, after a restore, and in a busy account.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  type Intent,
  KestrelError,
  memoryStore,
  Network,
  prepareRefund,
  readHistory,
  Takings,
  Transfers,
  Wallet,
  watch,
} from "../src/client";
import { isClosed, orderAfter } from "../src/client/orders";
import { Purchases } from "../src/client/purchases";
import { namesIn, type Store } from "../src/client/store";
import { newBill } from "./bills";
import { Cluster, eventually, named, testTimeoutMs } from "./harness";
import { knownBug } from "./knownbug";

const kiosk = named("kiosk").key;
let cluster: Cluster;

before(async () => (cluster = await Cluster.start()));
after(() => cluster?.stop());

/** Each kind of request, from a device that knows of no other. */
function waysToPay(name: string, network = cluster.network) {
  const wallet = () => new Wallet(network, named(name), memoryStore());
  return {
    pay: (bill: Intent) => wallet().pay(kiosk, 2_00n, bill),
    withdraw: (bill: Intent) => wallet().withdraw(2_00n, kiosk, bill),
    topUp: (bill: Intent) => wallet().topUp(2_00n, kiosk, bill),
    transfer: (bill: Intent) => new Transfers(network, named(name), memoryStore()).send(kiosk, 2_00n, bill),
  };
}

function posted(id: string): Promise<void> {
  return cluster.mineUntil(async () => {
    assert((await cluster.network.services.follower.getStatus({ ids: [id] })).receipts[0]!.stage, "not posted");
  });
}

function withFollower(calls: Partial<Network["services"]["follower"]>): Promise<Network> {
  const { services } = cluster.network;
  return Network.open({ ...services, follower: { ...services.follower, ...calls } });
}

test("no kind of request pays a bill that any kind has paid on the other layer (W2)", async () => {
  const { pay, withdraw, topUp, transfer } = waysToPay("alice");
  for (const first of [pay, withdraw]) {
    const bill = await newBill(cluster);
    await posted((await first(bill)).id);
    for (const second of [topUp, transfer]) await assert.rejects(second(bill), { code: /other_layer/ });
  }
  for (const first of [topUp, transfer]) {
    const bill = await newBill(cluster);
    await eventually<unknown>(() => first(bill));
    for (const second of [pay, withdraw]) await assert.rejects(second(bill), { code: /other_layer/ });
  }
});

test("a payment is found behind a page of later ones (W2, W9)", async () => {
  const { pay, transfer } = waysToPay("bob");
  const bill = await newBill(cluster);
  let { id } = await pay(bill);
  const customer = new Wallet(cluster.network, named("carol"), memoryStore());
  for (let i = 0; i < 110; i++) ({ id } = await customer.pay(named("bob").key, 1n, { isNew: true }));
  await posted(id);
  await assert.rejects(transfer(bill), { code: /other_layer/ });
  await eventually(async () => assert.equal((await pay(bill)).state, "repeat"));
});

test("a silent follower does not show that a bill is unpaid (W2)", async () => {
  const down = () => Promise.reject(new KestrelError("unavailable"));
  const { transfer } = waysToPay("bob", await withFollower({ getHistory: down, findPayments: down, getStatus: down }));
  const bill = await newBill(cluster);
  await posted((await waysToPay("bob").pay(bill)).id);
  await assert.rejects(transfer(bill), { code: /other_layer/ });
  assert.match((await transfer({ ...(await newBill(cluster)), isUnpaidElsewhere: true })).state, /sent|sending/);
});

test("base money does not pay a bill that is only confirmed, or is in the queue (N562)", async () => {
  const { services } = cluster.network;
  const down = () => Promise.reject(new KestrelError("unavailable"));
  const nothing = async () => ({ receipts: [], height: 1n << 29n }) as never;
  const unposted = waysToPay("carol", await withFollower({ getHistory: nothing, findPayments: nothing }));
  const confirmed = await newBill(cluster);
  await unposted.pay(confirmed);
  await assert.rejects(unposted.transfer(confirmed), { code: "closed_on_other_layer" });

  const cutOff = await Network.open({
    ...services,
    gateway: { ...services.gateway, pay: down, getConfirmedAccount: down },
  });
  await assert.rejects(waysToPay("carol", cutOff).transfer(await newBill(cluster)), { code: "other_layer_unknown" });
  const [wallet, forced] = [new Wallet(cutOff, named("carol"), memoryStore()), await newBill(cluster)];
  await wallet.sendAgain((await wallet.pay(kiosk, 2_00n, forced)).id, true);
  await assert.rejects(unposted.transfer({ ...forced, isUnpaidElsewhere: true }), { code: "closed_on_other_layer" });

  const unsent = await wallet.pay(kiosk, 2_00n, await newBill(cluster));
  await unposted.transfer({ order: unsent.order });
  await cluster.mine(1n);
  await assert.rejects(wallet.sendAgain(unsent.id, true), { code: "closed_on_other_layer" });
});

test("an order that has paid its payee by a withdrawal is not called another purchase's (N1500)", async () => {
  const bill = await newBill(cluster);
  const device = () => new Wallet(cluster.network, named("alice"), memoryStore());
  const wallet = device();
  assert.equal((await wallet.withdraw(1_00n, kiosk, bill)).state, "confirmed");
  await assert.rejects(wallet.pay(kiosk, 1_00n, bill), { code: "already_sent" });
  const { state, paid } = await cluster.mineUntil(async () => {
    const answer = await device().pay(kiosk, 1_00n, bill);
    assert(["repeat", "declined"].includes(answer.state), `it is ${answer.state}`);
    return answer;
  });
  assert.deepEqual([state, paid], ["repeat", 1_00n]);
});

function copyOf(store: Store): Store {
  const copy = memoryStore();
  for (const name of namesIn(store, "")) copy.setItem(name, store.getItem(name)!);
  return copy;
}

/** The orders of a ticket at each of some starts of a program, and then of one from a backup that lacks the last. */
async function ticketsAndRestore(starts: number) {
  const open = (store: Store) => new Wallet(cluster.network, named("dave"), store);
  let [store, backup] = [memoryStore(), memoryStore()];
  await open(store).tend(await cluster.network.tip());
  const orders: bigint[] = [];
  while (orders.length < starts) {
    [store, backup] = [copyOf(store), copyOf(store)];
    orders.push((await open(store).ticket(kiosk, 1n)).order!);
  }
  return { orders, restored: (await open(backup).ticket(kiosk, 1n)).order! };
}

test("a store that is put back does not give a ticket a used order, and tickets leave few gaps (W6)", async () => {
  for (const starts of [2, 5]) {
    const { orders, restored } = await ticketsAndRestore(starts);
    assert(!orders.includes(restored), "two tickets have one order");
  }
  const { orders } = await ticketsAndRestore(30);
  assert.equal(orders.slice(1).filter((order, i) => order !== orderAfter(orders[i]!)).length, 4);
});

test("nor does one whose run has left all the gaps that it may", knownBug("N1120"), async () => {
  const { orders, restored } = await ticketsAndRestore(6);
  assert(!orders.includes(restored), "two tickets have one order");
});

test("a wallet with a signal does not count on among closed orders (J18, N1120)", async () => {
  const wallet = new Wallet(cluster.network, named("dave"), memoryStore());
  await wallet.tend(await cluster.network.tip());
  const next = orderAfter((await wallet.ticket(kiosk, 1n)).order!);
  await waysToPay("dave").pay({ order: next });
  await cluster.mineUntil(async () =>
    assert(isClosed(await cluster.network.nonceWindow(named("dave").key), next), "open"),
  );
  await wallet.tend(await cluster.network.tip());
  assert.notEqual((await wallet.ticket(kiosk, 1n)).order, next);
});

test("a store that is put back does not give a new purchase a used order (W6)", async () => {
  const [store, backup] = [memoryStore(), memoryStore()];
  const wallet = new Wallet(cluster.network, named("dave"), store);
  await wallet.pay(kiosk, 1_00n, { isNew: true });
  for (const name of namesIn(store, "")) backup.setItem(name, store.getItem(name)!);
  const lost = await wallet.pay(kiosk, 2_00n, { isNew: true });
  const next = await new Wallet(cluster.network, named("dave"), backup).pay(kiosk, 2_00n, { isNew: true });
  assert.notEqual(next.order, lost.order);
});

test("a store and its copy are not both told that one payment is theirs", async (t) => {
  const network = await Network.open(cluster.network.services);
  const open = (store: Store) => new Wallet(network, named("erin"), store);
  const { balance } = await network.services.gateway.getConfirmedAccount({ key: named("erin").key });
  const [store, price] = [memoryStore(), balance + 1_00n];
  assert.equal((await open(store).pay(kiosk, price)).state, "declined");
  await new Wallet(network, named("alice"), memoryStore()).pay(named("erin").key, 1_00n);

  const [copy, tip] = [copyOf(store), await network.tip()];
  t.mock.method(network, "tip", async () => tip); // so that both sign at one height
  const first = await open(store).pay(kiosk, price);
  assert.equal(first.state, "confirmed");
  t.after(() => new Wallet(cluster.network, named("kiosk"), memoryStore()).pay(named("erin").key, balance));
  const second = await open(copy).pay(kiosk, price);
  assert(second.id !== first.id || second.state !== "confirmed", "both are told that one payment is theirs");
});

test("nor are they if nobody took its first try (N432)", async () => {
  const { services } = cluster.network;
  const pay = () => Promise.reject(new KestrelError("unavailable"));
  const store = memoryStore();
  const cutOff = await Network.open({ ...services, gateway: { ...services.gateway, pay } });
  assert.equal((await new Wallet(cutOff, named("erin"), store).pay(kiosk, 7n)).state, "unsent");
  const repeat = async () => (await new Wallet(cluster.network, named("erin"), copyOf(store)).pay(kiosk, 7n)).state;
  assert.equal(await repeat(), "confirmed");
  assert.match(await repeat(), /unknown|repeat/);
});

test("nor if they name an expiry (N432)", async () => {
  const [store, payer] = [memoryStore(), named("ferry")];
  const intent = { expiry: (await cluster.height()) + 40_000n };
  const pay = async (kept: Store) => (await new Wallet(cluster.network, payer, kept).pay(kiosk, 900_00n, intent)).id;
  await pay(store);
  const copy = copyOf(store);
  assert.notEqual(await pay(store), await pay(copy));
  const [own, other] = [store, copy].map((kept) => new Purchases(cluster.network, payer, kept).outbox.list()[0]!);
  assert(other!.expiry < own!.expiry, "the copy would sign the same bytes");
});

test("nor are any two of many copies", knownBug("N432"), async () => {
  const tip = await cluster.network.tip();
  const [purchase, nonce] = [{ kind: "pay", to: kiosk, amount: 7n } as const, cluster.network.drawOrder(tip)];
  const earlier = [{ ...purchase, nonce, told: "unpaid" } as const];
  const question = { ...purchase, earlier, height: tip.height, ordersOn: true };
  const signInCopy = () => new Purchases(cluster.network, named("ferry"), memoryStore()).sign(question, nonce + 1n).id;
  const ids = Array.from({ length: 500 }, signInCopy);
  assert.equal(new Set(ids).size, ids.length, "two copies signed the same bytes");
});

test("a transfer whose order was paid is not called declined (W6)", async () => {
  const bill = await newBill(cluster);
  await eventually(() => waysToPay("erin").transfer(bill));
  await cluster.mine(1n);
  assert.equal((await eventually(() => waysToPay("erin").transfer(bill))).state, "unknown");
});

test("takings count a sale once when reads overlap, and where older history is pruned (W6, R7)", async () => {
  const { network } = cluster;
  const stall = named("ferry").key;
  await posted((await new Wallet(network, named("frank"), memoryStore()).pay(stall, 5_20n)).id);
  await cluster.mine(70n);
  const tip = await network.tip();
  const takings = new Takings(network, stall, 1);
  await Promise.all([takings.read(tip), takings.read(tip)]);
  assert.equal((await takings.read(tip)).total, 5_20n);

  const pruned = () => Promise.reject(new KestrelError("pruned"));
  const getHistory: typeof network.services.follower.getHistory = async (call) =>
    call.cursor ? pruned() : { ...(await network.services.follower.getHistory(call)), cursor: "older" };
  assert.equal((await new Takings(await withFollower({ getHistory }), stall, 1).read(tip)).total, 5_20n);
  const lacking = new Takings(await withFollower({ getHistory, getStatement: pruned }), stall, 1);
  await assert.rejects(lacking.read(tip), { code: "pruned" });
});

test("the feed leaves a connection that is silent (W10)", async () => {
  let calls = 0;
  const network = await withFollower({
    async *watch(call, options) {
      if (calls++ > 0) yield* cluster.network.services.follower.watch(call, options);
      else await new Promise((resolve) => options!.signal!.addEventListener("abort", resolve));
    },
  });
  const feed = watch(network, [kiosk], { signal: AbortSignal.timeout(testTimeoutMs) });
  assert.equal((await feed.next()).done, false);
  await feed.return();
});

test("a refund that a vendor receives is not in his takings (V7)", async () => {
  const { network } = cluster;
  const vendor = named("frank");
  const { id } = await new Wallet(network, vendor, memoryStore()).pay(kiosk, 5_00n);
  await posted(id);
  await cluster.mine(70n);
  const { activity } = await readHistory(network, vendor.key, 1, await network.tip());
  const intent = await prepareRefund(network, activity[0]!);
  await posted((await new Wallet(network, named("kiosk"), memoryStore()).pay(vendor.key, 5_00n, intent)).id);
  assert.equal((await new Takings(network, vendor.key, 1).read(await network.tip())).total, 0n);
});
