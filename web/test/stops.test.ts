// What stands between a payment and its repeat holds against a double tap, several setbacks at once, an outage and a
// stranger, and never tells her to pay a bill again (N395 to N399).

import { create } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  addressOf,
  deepestReorg,
  formatOrder,
  KestrelError,
  memoryStore,
  Network,
  type Services,
  Signer,
  Transfers,
  Wallet,
} from "../src/client";
import { GetConfirmationResponseSchema, PayResponseSchema } from "../src/client/gen/kestrel/v1/gateway_pb";
import { explain } from "../src/ui/words";
import { launch, Visitor } from "./browser";
import { cash, isToldOfEarlier, newBill } from "./bills";
import { Cluster, eventually, named } from "./harness";

const metro = named("metro").key;
let cluster: Cluster;
let honest: Services;

before(async () => {
  cluster = await Cluster.start();
  honest = cluster.network.services;
  await cluster.mine(45n);
});
after(() => cluster?.stop());

const baseBalance = async (key: string) => (await eventually(() => cluster.network.baseAccount(key))).balance;
const confirmed = async (name: string) =>
  (await eventually(() => honest.gateway.getConfirmedAccount({ key: named(name).key }))).balance;
const tend = (wallet: Wallet) => eventually(async () => wallet.tend(await cluster.network.tip()));
const refuse = (code: string) => () => Promise.reject(new KestrelError(code));

/** A gateway that confirms what it is sent, and then does as `fate.of` says when it is asked about that. */
async function operator() {
  const sent: Uint8Array[] = [];
  const fate = { of: async (): Promise<{ position?: bigint; dropped?: string }> => ({ position: 0n }), takes: true };
  const gateway: Services["gateway"] = {
    ...honest.gateway,
    async pay({ request }) {
      if (!fate.takes) throw new KestrelError("busy");
      sent.push(request!);
      return create(PayResponseSchema);
    },
    getConfirmation: async () => create(GetConfirmationResponseSchema, await fate.of()),
  };
  return { network: await eventually(() => Network.open({ ...honest, gateway })), sent, fate };
}

/** Returns once a reorg has dropped a transfer that is in a recent block, and all else that it can reach. */
async function drop(id: string): Promise<void> {
  await cluster.console.reorg({ depth: deepestReorg, drop: true });
  await eventually(async () => assert.equal(await cluster.network.find(id), undefined));
}

function allSent(transfers: Transfers): Promise<void> {
  return eventually(async () => {
    await transfers.tend();
    for (const { state } of transfers.list()) assert.match(state, /sent|final/);
  });
}

test("the second of two quick taps does not pass the stop that the first one met (N395)", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const [shop, rider] = [new Signer().key, await Visitor.at(browser, cluster.report.web)];
  await rider.restore(named("alice"));
  const bill = `#pay=${addressOf(shop)}&order=${formatOrder((await newBill(cluster)).order)}`;
  async function fillIn() {
    await rider.press("Send base money");
    await rider.page.getByLabel("Their address or payment link").fill(bill);
    await rider.press("Continue");
  }
  await fillIn();
  await rider.page.locator("#amount").fill("20.00");
  await rider.press("Send $20.00");
  await rider.page.locator("dialog").getByText("It is in a block").waitFor();
  await rider.press("Done");
  const names = Object.keys(await rider.stored());
  await rider.open("about:blank");
  await drop(
    names
      .find((name) => name.startsWith("kestrel.transfers."))!
      .split(".")
      .pop()!,
  );
  await rider.open("/");
  await rider.see("It went through late");

  // A tap bears the time at which it was made, however late a busy machine delivers it.
  const devtools = await rider.context.newCDPSession(rider.page);
  const firstMs = await rider.unlocked().then(Date.now);
  await fillIn();
  await rider.see("You already sent");
  const box = (await rider.page.getByRole("button", { name: "I want to send another" }).boundingBox())!;
  const tap = { x: box.x + box.width / 2, y: box.y + box.height / 2, timestamp: (firstMs + 250) / 1000 };
  for (const type of ["mousePressed", "mouseReleased"] as const) {
    await devtools.send("Input.dispatchMouseEvent", { type, button: "left", clickCount: 1, ...tap });
  }
  await cluster.mine(3n);
  await rider.sees("You already sent");
  assert.equal(await baseBalance(shop), 20_00n);

  await rider.press("I want to send another"); // she has read it, and does want to
  await rider.page.locator("#amount").fill("20.00");
  await rider.press("Send $20.00");
  await eventually(async () => assert.equal(await baseBalance(shop), 40_00n));
});

for (const [name, forced] of [
  ["bob", true],
  ["carol", false],
] as const) {
  test(`she is not told to pay again what her ${forced ? "forced" : "confirmed"} repeat is paying (N396)`, async () => {
    const { network, fate } = await operator();
    const wallet = new Wallet(network, named(name), memoryStore());
    fate.takes = false;
    const first = await wallet.pay(metro, 20_00n);
    fate.takes = !forced;
    const repeat = await wallet.pay(metro, 21_00n);
    if (forced) await wallet.sendAgain(repeat.id, true);
    const advice = await wallet.sendAgain(first.id, true).then(() => "it was sent", explain);
    assert.equal(repeat.order, first.order);
    assert.match(advice, /A later try has taken its place/);
    assert.doesNotMatch(advice, /Pay again/);
  });
}

/** She pays, tries again twice while the operator cannot be asked, and it then turns out to have lost the first. */
async function repeatInOutage(name: string) {
  const { network, sent, fate } = await operator();
  const wallet = new Wallet(network, named(name), memoryStore());
  const first = await wallet.pay(metro, 20_00n);
  fate.of = refuse("unavailable");
  for (const amount of [20_00n, 21_00n]) await isToldOfEarlier(wallet.pay(metro, amount, { order: first.order }));
  fate.of = refuse("records_lost");
  const copies = () => sent.filter((request) => Buffer.compare(request, sent[0]!) === 0).length;
  return { wallet, first, sent, copies };
}

test("a lost payment that she has tried again is sent again, and nothing else is (N397)", async () => {
  const { wallet, sent, copies } = await repeatInOutage("dave");
  await eventually(async () => (await tend(wallet), assert(copies() > 1, "it has not been sent again")));
  assert.equal(sent.length, copies());
});

test("nor can whoever has seen it have it charged beside a repeat of one press (N399)", async () => {
  const balance = async () => (await honest.gateway.getConfirmedAccount({ key: named("frank").key })).balance;
  const before = await eventually(balance);
  const { network, sent, fate } = await operator();
  const wallet = new Wallet(network, named("frank"), memoryStore());
  const { order } = await wallet.pay(metro, 20_00n);
  fate.of = refuse("unavailable");
  // On another device, so that the repeat is signed.
  await new Wallet(network, named("frank"), memoryStore()).pay(metro, 21_00n, { order });
  assert.equal(sent.length, 2);
  for (const request of sent) {
    await honest.gateway.pay({ request, attempt: 1n }).catch(({ code }) => assert.equal(code, "nonce_used"));
  }
  assert.equal(before - (await balance()), 20_00n);
});

test("nor beside a repeat that she insisted on (N471)", async () => {
  const balance = async () => (await honest.gateway.getConfirmedAccount({ key: named("frank").key })).balance;
  const before = await eventually(balance);
  for (const request of (await repeatInOutage("frank")).sent) {
    await honest.gateway.pay({ request, attempt: 1n }).catch(({ code }) => assert.equal(code, "nonce_used"));
  }
  assert.equal(before - (await balance()), 20_00n);
});

test("each of two payments that the operator lost stops its own repeat (N398)", async () => {
  const { network, sent, fate } = await operator();
  const wallet = new Wallet(network, named("erin"), memoryStore());
  const before = await confirmed("erin");
  const payments = [await wallet.pay(metro, 20_00n), await wallet.pay(metro, 15_00n)];
  const remembers = fate.of;
  fate.of = refuse("records_lost");
  await tend(wallet);
  fate.of = remembers;
  await eventually(async () =>
    assert.deepEqual(
      (await tend(wallet)).map(({ state }) => state),
      ["confirmed", "confirmed"],
    ),
  );
  for (const { amount, order } of payments) await isToldOfEarlier(wallet.pay(metro, amount, { order }));
  await cash(cluster, sent);
  assert.equal(before - (await confirmed("erin")), 35_00n);
  assert.equal((await wallet.pay(metro, 15_00n)).state, "confirmed");
});

test("each of two transfers that a reorg dropped stops its own repeat, and no more (N398)", async () => {
  const [shop, transfers] = [new Signer().key, new Transfers(cluster.network, named("dave"), memoryStore())];
  const first = await transfers.send(shop, 20_00n);
  await allSent(transfers);
  const second = await transfers.send(shop, 15_00n);
  await allSent(transfers);
  await drop(first.id);
  await allSent(transfers);
  for (const { amount, order } of [first, second]) {
    await assert.rejects(transfers.send(shop, amount, { order }), { code: "already_sent" });
    await transfers.send(shop, amount);
    await allSent(transfers);
  }
  assert.equal(await baseBalance(shop), 70_00n);
});

test("a dropped transfer that somebody else has put back stops its repeat (N398)", async () => {
  const seen: Uint8Array[] = [];
  const submit: Services["base"]["submit"] = (call) => (seen.push(...call.transactions!), honest.base.submit(call));
  const network = await eventually(() => Network.open({ ...honest, base: { ...honest.base, submit } }));
  const [shop, transfers] = [new Signer().key, new Transfers(network, named("erin"), memoryStore())];
  const { id, order } = await transfers.send(shop, 20_00n);
  await allSent(transfers);
  await drop(id);
  await eventually(() => cluster.network.submit(seen[0]!));
  await assert.rejects(transfers.send(shop, 20_00n, { order }), { code: "already_sent" });
  assert.equal(await baseBalance(shop), 20_00n);
});

test("a transfer is charged once though a larger one between its tries is lost (N489)", async () => {
  const [shop, rider] = [new Signer().key, new Signer()];
  const seen: Uint8Array[] = [];
  const submit: Services["base"]["submit"] = (call) => (seen.push(...call.transactions!), honest.base.submit(call));
  const network = await eventually(() => Network.open({ ...honest, base: { ...honest.base, submit } }));
  const [transfers, bill] = [new Transfers(network, rider, memoryStore()), await newBill(cluster)];
  async function fund(name: string, amount: bigint) {
    const funder = new Transfers(cluster.network, named(name), memoryStore());
    await funder.send(rider.key, amount);
    await allSent(funder);
  }
  const fee = await transfers.feeTo(shop);
  await fund("bob", 1_00n);
  await cluster.mine(45n);
  assert.equal((await transfers.send(shop, 5_00n, bill)).state, "declined");
  await fund("bob", 6_00n + fee);
  const larger = await transfers.send(shop, 6_00n);
  assert.equal(larger.state, "sent");
  assert.equal((await transfers.send(shop, 5_00n, bill)).state, "declined");
  await drop(larger.id);
  await eventually(async () => {
    await transfers.tend();
    for (const { id, state } of transfers.list()) assert.equal(state, id === larger.id ? "reverted" : "declined");
  });
  await fund("carol", 20_00n);
  assert.equal((await transfers.send(shop, 5_00n, bill)).state, "sent");
  assert.equal((await transfers.send(shop, 6_00n)).state, "sent");
  await honest.base.submit({ transactions: seen });
  assert.equal(await baseBalance(shop), 11_00n);
});

for (const kind of ["payment", "withdrawal"]) {
  test(`and so is a ${kind}, which nothing stops (N489)`, async () => {
    const { network, fate } = await operator();
    const seen: Uint8Array[] = [];
    const { pay } = network.services.gateway;
    network.services.gateway.pay = (call) => (seen.push(call.request!), pay(call));
    const [wallet, bill] = [new Wallet(network, named("alice"), memoryStore()), await newBill(cluster)];
    const before = await confirmed("alice");
    function buy(amount: bigint) {
      const intent = amount === 5_00n ? bill : {};
      return kind === "payment" ? wallet.pay(metro, amount, intent) : wallet.withdraw(amount, undefined, intent);
    }
    for (const amount of [5_00n, 6_00n, 5_00n]) {
      fate.takes = amount === 6_00n;
      await buy(amount);
    }
    fate.takes = true;
    fate.of = async () => ({ dropped: "insufficient_funds" });
    assert.equal((await buy(5_00n)).state, "confirmed");
    await cash(cluster, seen);
    assert.equal(before - (await confirmed("alice")), 11_00n);
  });
}
