// The other layer is checked whenever a request is sent, and not only when it is signed (N1270).

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  addressOf,
  codeOf,
  formatOrder,
  KestrelError,
  memoryStore,
  Network,
  parseAddress,
  Signer,
  sleep,
  Transfers,
  Wallet,
} from "../src/client";
import { min } from "../src/client/bytes";
import { lifetime, signRequest } from "../src/client/transactions";
import { newBill } from "./bills";
import { Visitor } from "./browser";
import { browser, cluster, firstPhone, give, isPosted, listPhones, sayOfPhones } from "./exits";
import { eventually, named } from "./harness";

const kiosk = named("kiosk").key;
const transfersOf = (name: string, network = cluster.network) => new Transfers(network, named(name), memoryStore());
const base = async (name: string) => (await eventually(() => cluster.network.baseAccount(named(name).key))).balance;
const confirmed = async (name: string) =>
  (await cluster.network.services.gateway.getConfirmedAccount({ key: named(name).key })).balance;

/** A wallet whose payments fail for as long as `fault` gives a code. */
async function faultyWallet(signer: Signer, fault: () => Promise<string>): Promise<Wallet> {
  const { services } = cluster.network;
  const pay: typeof services.gateway.pay = async (call) => {
    const code = await fault();
    if (code) throw new KestrelError(code);
    return services.gateway.pay(call);
  };
  return new Wallet(await Network.open({ ...services, gateway: { ...services.gateway, pay } }), signer, memoryStore());
}

async function forceNextBill(payer: Signer): Promise<void> {
  const { network } = cluster;
  const tip = await network.tip();
  const payment = {
    kind: "pay",
    to: kiosk,
    amount: 3_00n,
    nonce: network.drawOrder(tip),
    expiry: tip.height + lifetime,
  } as const;
  await eventually(() => network.submit(signRequest(network.params.chain, payer, payment)));
}

const resends: Record<string, [string, (wallet: Wallet, id: string) => Promise<unknown>]> = {
  "a poll": ["outcome_unknown", async (wallet) => wallet.tend(await cluster.network.tip()).then(() => sleep(3000))],
  "her next payment, after no answer": ["outcome_unknown", (wallet) => wallet.pay(kiosk, 2_00n)],
  "her next payment, after a refusal": ["unknown_payee", (wallet) => wallet.pay(kiosk, 2_00n)],
  "her next payment, after nobody took it": ["unavailable", (wallet) => wallet.pay(kiosk, 2_00n)],
  "Try again": ["unknown_payee", (wallet, id) => wallet.tryAgain(id)],
  "Send again": ["unavailable", (wallet, id) => wallet.sendAgain(id)],
  "the queue": ["unavailable", (wallet, id) => wallet.sendAgain(id, true)],
};
for (const [way, [code, resend]] of Object.entries(resends)) {
  test(`an order that she drew, and has since paid in base money, is not sent by ${way}`, async () => {
    let fault = code;
    const wallet = await faultyWallet(named("alice"), async () => fault);
    const before = await confirmed("alice");
    const { id, order } = await wallet.pay(kiosk, 2_00n);
    assert.equal((await eventually(() => transfersOf("alice").send(kiosk, 2_00n, { order }))).state, "sent");
    fault = "";
    await resend(wallet, id).catch((error) => assert.match(codeOf(error), /already_sent|closed_on_other_layer/));
    assert.equal(await confirmed("alice"), before);
    assert.equal(await cluster.network.find(id), undefined);
    assert.equal((await wallet.pay(kiosk, 3_00n)).state, "confirmed");
  });
}

test("a bill that is paid in base money between two tries of one sending is not sent again", async () => {
  const bill = await newBill(cluster);
  let tries = 0;
  const wallet = await faultyWallet(named("bob"), async () => {
    if (tries++ > 0) return "";
    await eventually(() => transfersOf("bob").send(kiosk, 2_00n, bill));
    return "unavailable";
  });
  assert.equal((await wallet.pay(kiosk, 2_00n, bill)).failure, "closed_on_other_layer");
  assert.equal(await confirmed("bob"), 100_00n);
});

test("two calls with one store do not both pay a bill, and one does (N1274)", async () => {
  const [bill, store] = [await newBill(cluster), memoryStore()];
  const network = await Network.open(cluster.network.services);
  let transfer: Promise<{ state: string }> | undefined;
  network.isOpenOnBase = async () => {
    await (transfer ??= new Transfers(cluster.network, named("frank"), store).send(kiosk, 1_00n, bill));
    return true; // as it was when the question was asked
  };
  await assert.rejects(new Wallet(network, named("frank"), store).pay(kiosk, 1_00n, bill), { code: "other_layer" });
  assert.equal((await transfer)!.state, "sent");
});

test("a confirmed payment that the queue turns away is still confirmed (N1275)", async () => {
  const wallet = new Wallet(cluster.network, named("frank"), memoryStore());
  const { id } = await wallet.pay(kiosk, 1_00n);
  await cluster.mineUntil(async () =>
    assert.equal((await wallet.tend(await cluster.network.tip()))[0]!.state, "posted"),
  );
  assert.equal((await wallet.sendAgain(id, true)).state, "confirmed");
  const next = await wallet.pay(kiosk, 1_00n);
  assert(next.id !== id && next.state === "confirmed", "her next purchase was taken for it");
});

test("an order that she drew is not taken for paid because the other layer has forgotten it (N1277)", async (t) => {
  const signer = new Signer();
  await give(signer, 50n);
  await transfersOf("frank").send(signer.key, 90n);
  let fault = "unavailable";
  const wallet = await faultyWallet(signer, async () => fault);
  const { id, order } = await wallet.pay(kiosk, 20n);
  const [paid, unpaid] = [await newBill(cluster), await newBill(cluster)];
  await new Transfers(cluster.network, signer, memoryStore()).send(kiosk, 1n, { ...paid, isUnpaidElsewhere: true });
  await cluster.mine(1n);
  for (let i = 0; i < 10; i++) await new Transfers(cluster.network, signer, memoryStore()).send(kiosk, 1n);
  assert.equal(await cluster.network.isOpenOnBase(signer.key, order!), false);
  fault = "";
  assert.equal((await wallet.sendAgain(id)).state, "confirmed");

  await t.test("nor is a bill, unless a block has its payment (J18)", async () => {
    await cluster.mine(41n);
    assert.equal((await wallet.pay(kiosk, 1n, unpaid)).state, "confirmed");
    await assert.rejects(wallet.pay(kiosk, 1n, paid), { code: "other_layer" });
  });
});

test("a transfer that waits is not sent unasked once she has paid its payee another bill (N1277)", async (t) => {
  const [network, store] = [await Network.open(cluster.network.services), memoryStore()];
  const transfers = new Transfers(network, named("ferry"), store);
  t.mock.method(network, "submit", () => Promise.reject(new KestrelError("unavailable")));
  const { id } = await transfers.send(kiosk, 3_00n, await newBill(cluster));
  t.mock.method(network, "nonceWindow", () => Promise.reject(new KestrelError("unavailable")));
  await transfers.tend();
  assert.equal(transfers.list()[0]!.failure, "other_layer_unknown");
  t.mock.restoreAll();
  await new Wallet(network, named("ferry"), store).pay(kiosk, 3_00n, await newBill(cluster));
  await transfers.tend();
  assert.equal(await network.find(id), undefined);
  transfers.vouch(id);
  await transfers.tend();
  assert.equal(transfers.list()[0]!.state, "sent");
});

test("nor once another device has, on either layer (N1392)", async (t) => {
  const payer = named("bob");
  const others = [
    () => forceNextBill(payer),
    async () => new Wallet(cluster.network, payer, memoryStore()).pay(kiosk, 3_00n, await newBill(cluster)),
    () => eventually(async () => transfersOf("bob").send(kiosk, 3_00n, await newBill(cluster))),
  ];
  for (const payNextBill of others) {
    const network = await Network.open(cluster.network.services);
    const transfers = transfersOf("bob", network);
    t.mock.method(network, "submit", () => Promise.reject(new KestrelError("unavailable")), { times: 1 });
    const bill = { ...(await newBill(cluster)), mayBeReplaced: true, isUnpaidElsewhere: true };
    const { id } = await transfers.send(kiosk, 3_00n, bill);
    await payNextBill();
    await cluster.mineUntil(async () => assert(await isPosted(payer), "it is not posted"));
    await transfers.tend();
    assert.equal(await network.find(id), undefined);
    transfers.vouch(id);
    await eventually(async () => (await transfers.tend(), assert.equal(transfers.list()[0]!.state, "sent")));
  }
});

test("a bill with no answer is not sent again unasked once she has paid the next (N1391)", async () => {
  let fault = "outcome_unknown";
  const wallet = await faultyWallet(named("ferry"), async () => fault);
  const before = await confirmed("ferry");
  const pay = async () => wallet.pay(kiosk, 3_00n, { ...(await newBill(cluster)), mayBeReplaced: true });
  const { id, state } = await pay();
  assert.equal(state, "sending");
  fault = "";
  await pay();
  await wallet.tend(await cluster.network.tip());
  assert.equal((await wallet.pay(kiosk, 1_00n)).state, "confirmed");
  assert.equal(before - (await confirmed("ferry")), 4_00n);
  assert.equal((await wallet.sendAgain(id)).state, "confirmed");
});

test("nor once another device has, and she can then buy something else there (N1398)", async (t) => {
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(named("ferry"));
  const before = await confirmed("ferry");
  await rider.context.route("**/Pay", (route) => route.abort());
  await rider.open(`/#pay=${addressOf(kiosk)}&amount=3&order=${formatOrder((await newBill(cluster)).order)}`);
  await rider.press("Pay $3.00");
  await rider.see("· Sending");
  await rider.press("Done");
  await eventually(async () => transfersOf("ferry").send(kiosk, 3_00n, await newBill(cluster)));
  await rider.see("This page no longer sends it");
  await rider.context.unrouteAll({ behavior: "ignoreErrors" });
  await rider.open(`/#pay=${addressOf(kiosk)}&amount=1`);
  await rider.press("Pay $1.00");
  await rider.press("I want to send another");
  await rider.press("Pay $1.00");
  await rider.see(/· (Confirmed|Posted)/);
  assert.equal(before - (await confirmed("ferry")), 1_00n);
});

/** A network whose blocks are all too large for a phone to read. */
function busyNetwork(): Promise<Network> {
  const { services } = cluster.network;
  const getBlock: typeof services.base.getBlock = async (call) => ({
    ...(await services.base.getBlock(call)),
    size: 5_000_000n,
  });
  return Network.open({ ...services, base: { ...services.base, getBlock }, gateway: { ...services.gateway } });
}

const noAnswer = () => Promise.reject(new KestrelError("outcome_unknown"));

test("on a busy chain a transfer with no answer waits for her word (N1398)", async (t) => {
  const network = await busyNetwork();
  const transfers = transfersOf("bob", network);
  t.mock.method(network, "submit", noAnswer, { times: 1 });
  const { id } = await transfers.send(kiosk, 3_00n, { mayBeReplaced: true });
  await eventually(() => transfersOf("bob").send(kiosk, 3_00n));
  await cluster.mine(1n);
  await transfers.tend();
  assert.equal(transfers.list()[0]!.failure, "replacement_unknown");
  assert.equal(await network.find(id), undefined);
  transfers.vouch(id);
  await eventually(async () => (await transfers.tend(), assert.equal(transfers.list()[0]!.state, "sent")));
});

test("so does a payment, and it still learns that it has arrived (N1398)", async (t) => {
  const network = await busyNetwork();
  const wallet = new Wallet(network, named("bob"), memoryStore());
  const pay = t.mock.method(network.services.gateway, "pay", noAnswer);
  await wallet.pay(kiosk, 3_00n, { mayBeReplaced: true });
  const sendings = pay.mock.callCount();
  const poll = async () => (await wallet.tend(await network.tip()))[0]!;
  await cluster.mine(1n);
  await eventually(async () => assert.equal((await poll()).failure, "replacement_unknown"));
  await eventually(() => cluster.network.services.gateway.pay(pay.mock.calls[0]!.arguments[0]!));
  await eventually(async () => (await poll(), assert.equal(wallet.list()[0]!.state, "confirmed")));
  assert.equal(pay.mock.callCount(), sendings);
});

test("a page that cannot read her history asks whether she has paid another way (N1398)", async (t) => {
  const payer = new Signer();
  await give(payer, 5_00n);
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(payer);
  await rider.context.route("**/GetHistory", (route) => route.abort());
  await rider.context.route("**/Pay", (route) => route.abort());
  await rider.open(`/#pay=${addressOf(kiosk)}&amount=3`);
  await rider.press("Pay $3.00");
  await rider.see("This page cannot see whether you have since paid");
  await rider.page.getByRole("dialog").getByRole("button", { name: "Send again" }).waitFor();
  await rider.check("replacement-unknown");
  await rider.press("I have paid another way");
  await rider.see("This page no longer sends it");
});

test("a bill with no answer is not sent again once another phone of her backup has paid it (N1502)", async (t) => {
  const { words, first } = await firstPhone();
  await give(first, 5_00n);
  const rider = await listPhones(words);
  t.after(() => rider.context.close());
  await sayOfPhones(rider, "I still use it");
  await rider.press("Receive");
  await give({ key: parseAddress(await rider.page.locator(".payee code").innerText()) } as Signer, 5_00n);
  const bill = await newBill(cluster);
  await rider.context.route("**/Pay", (route) => route.abort());
  await rider.open(`/#pay=${addressOf(kiosk)}&amount=3&order=${formatOrder(bill.order)}`);
  await rider.press("Pay $3.00");
  await rider.see("· Sending");
  await rider.press("Done");
  await new Wallet(cluster.network, first, memoryStore()).pay(kiosk, 3_00n, bill);
  await rider.see("This page no longer sends it");
});

test("a refund whose order base money has paid is not sent (N1252)", async () => {
  const { order } = await newBill(cluster);
  await eventually(() => transfersOf("erin").send(kiosk, 1_00n, { order }));
  await cluster.mine(1n);
  const refund = new Wallet(cluster.network, named("erin"), memoryStore()).pay(kiosk, 1_00n, { order, isRefund: true });
  await assert.rejects(refund, { code: /other_layer$/ });
});

test("a wallet with 256 declines can pay again once a base node has shown them (N1271)", async () => {
  const wallet = new Wallet(cluster.network, named("erin"), memoryStore());
  for (let i = 0; i < 256; i++) await wallet.pay(kiosk, 900_00n, { isNew: true });
  await cluster.mineUntil(async () => {
    const states = (await wallet.tend(await cluster.network.tip())).map(({ state }) => state);
    assert(states.includes("failed"), "no base node has shown a decline");
  });
  let payment = await wallet.pay(kiosk, 1_00n, { isNew: true }); // a full outbox throws here
  // The declines have filled her window too, so the sequencer may say `busy` until its oldest gap is a minute old.
  await cluster.mineUntil(async () => {
    if (payment.state === "unsent") payment = await wallet.sendAgain(payment.id);
    assert.equal(payment.state, "confirmed");
  });
});

test("a bill's transfer that a reorg took waits while nobody shows whether the rollup has paid it", async () => {
  await cluster.mine(41n);
  const riders: Visitor[] = [];
  const bill = await newBill(cluster);
  const start = await cluster.height();
  const before = [await base("carol"), await base("dave")];
  for (const name of ["carol", "dave"]) {
    const rider = await Visitor.at(browser, cluster.report.web);
    await rider.restore(named(name));
    await rider.press("Send base money");
    await rider.page
      .getByLabel("Their address")
      .fill(`#pay=${addressOf(kiosk)}&amount=4&order=${formatOrder(bill.order)}`);
    await rider.press("Continue");
    riders.push(rider);
  }
  await Promise.all(
    riders.map(async (rider) => {
      await rider.press("Send $4.00");
      await rider.see("It is in a block");
      await rider.open("about:blank");
    }),
  );
  await cluster.console.reorg({ depth: min(40n, (await cluster.height()) - start), drop: true });
  const otherDevice = new Wallet(cluster.network, named("carol"), memoryStore());
  assert.equal((await eventually(() => otherDevice.pay(kiosk, 4_00n, bill))).state, "confirmed");
  for (const rider of riders) {
    await rider.context.route(/GatewayService|FollowerService/, (route) => route.abort());
    await rider.open("/");
    await rider.see(/No block has it|It went through late/);
  }
  assert.deepEqual([await base("carol"), await base("dave")], before);
  const [carol, dave] = riders as [Visitor, Visitor];
  await dave.check("transfer-waiting");
  await dave.press("I have not: send it");
  await dave.see("It went through late");
  await carol.context.unrouteAll();
  await carol.see("This bill may have been paid already");
  assert.deepEqual([await base("carol"), await base("dave")], [before[0], before[1]! - 4_01n]);
});
