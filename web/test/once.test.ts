// Each order that a rider gives is charged once if she is told that it went through, and never beside its repeat.

import { create, toBinary } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import {
  addressOf,
  formatOrder,
  KestrelError,
  memoryStore,
  Network,
  type Services,
  Signer,
  Transfers,
  Wallet,
} from "../src/client";
import { FailureSchema } from "../src/client/gen/kestrel/v1/common_pb";
import { decodeRequest } from "../src/client/transactions";
import { statusOf } from "../src/ui/words";
import { launch, Visitor } from "./browser";
import { cash, newBill } from "./bills";
import { Cluster, eventually, named } from "./harness";

const metro = named("metro").key;
const fareLink = `/#pay=${addressOf(metro)}&amount=2.75&name=Metro`;

let cluster: Cluster;
let browser: Browser;
let honest: Services;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start();
  honest = cluster.network.services;
  await cluster.mine(70n);
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const confirmed = async ({ key }: Signer) =>
  (await eventually(() => honest.gateway.getConfirmedAccount({ key }))).balance;

const baseBalance = async (key: string) => (await eventually(() => cluster.network.baseAccount(key))).balance;

/** The cluster, as a wallet sees it within one block. */
async function withinOneBlock(): Promise<Network> {
  const network = await Network.open(honest);
  const tip = await network.tip();
  return Object.assign(network, { tip: async () => tip });
}

test("a second purchase in one block is not passed off as the first", async () => {
  const alice = named("alice");
  const before = await confirmed(alice);
  const wallet = new Wallet(await withinOneBlock(), alice, memoryStore());
  assert.equal((await wallet.pay(metro, 100_000_00n)).state, "declined");
  assert.equal((await wallet.pay(metro, 2_75n)).state, "confirmed");
  assert.equal((await wallet.pay(metro, 2_75n)).state, "confirmed");
  assert.equal(before - (await confirmed(alice)), 5_50n);
});

test("nor is a second transfer", async () => {
  const before = await baseBalance(metro);
  const transfers = new Transfers(await withinOneBlock(), named("alice"), memoryStore());
  assert.equal((await transfers.send(metro, 100_000_00n)).state, "declined");
  assert.equal((await transfers.send(metro, 2_75n)).state, "sent");
  assert.equal((await transfers.send(metro, 2_75n)).state, "sent");
  assert.equal((await baseBalance(metro)) - before, 5_50n);
});

test("two browsers are not both told that one transfer is theirs", async () => {
  const network = await withinOneBlock();
  const carol = named("carol");
  const account = await network.baseAccount(carol.key);
  const baseAccount = async () => account; // neither has seen the other's
  Object.assign(network, { baseAccount });
  const before = await baseBalance(metro);
  const first = await new Transfers(network, carol, memoryStore()).send(metro, 1_00n);
  const second = await new Transfers(network, carol, memoryStore()).send(metro, 1_00n);
  assert.equal(first.state, "sent");
  assert.equal(second.state, "sent");
  assert.equal((await baseBalance(metro)) - before, 2_00n);
});

test("nor are six that pay at once", async () => {
  const [network, bob] = [await withinOneBlock(), named("bob")];
  const before = await confirmed(bob);
  const pay = () => new Wallet(network, bob, memoryStore()).pay(metro, 2_75n);
  for (const { state } of await Promise.all(Array.from({ length: 6 }, pay))) assert.equal(state, "confirmed");
  assert.equal(before - (await confirmed(bob)), 6n * 2_75n);
});

test("a payment that is shown as disputed is not charged beside its repeat", async () => {
  const dave = named("dave");
  const before = await confirmed(dave);
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(dave);
  // The operator keeps her payments and confirms them, and its follower calls the first one final.
  const kept: Uint8Array[] = [];
  let first: string | undefined;
  await rider.context.route("**/Pay", (route) => {
    kept.push(Buffer.from(route.request().postDataJSON().request, "base64"));
    return route.fulfill({ json: { position: "999999" } });
  });
  await rider.context.route("**/GetConfirmation*", (route) => route.fulfill({ json: { position: "999999" } }));
  await rider.context.route("**/GetStatus*", (route) => {
    const { ids }: { ids: string[] } = route.request().postDataJSON();
    first ??= ids[0];
    const final = { stage: "STAGE_FINAL", kind: "pay", position: "999999", batchHeight: "1" };
    return route.fulfill({ json: { receipts: ids.map((id) => (id === first ? { id, ...final } : { id })) } });
  });
  await rider.open(fareLink);
  await rider.press("Pay $2.75");
  await rider.see("To Metro · Disputed");
  const remedies = await rider.page.getByRole("dialog").getByRole("button").allTextContents();
  await cluster.mine(1n);
  await rider.open(fareLink);
  await rider.press("Pay $2.75");
  await rider.see("To Metro · Confirmed");
  await rider.context.close();
  await cash(cluster, kept);
  assert.equal(before - (await confirmed(dave)), 2_75n);
  assert(remedies.includes("Send without the operator"), `she was offered ${remedies}`);
});

test("a warning that comes while she is looking elsewhere is given again", async () => {
  const erin = named("erin");
  const before = await confirmed(erin);
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(erin);
  const bill = `${fareLink}&order=${formatOrder((await newBill(cluster)).order)}`;
  // The payment is declined, and is then charged after all.
  let request = new Uint8Array();
  await rider.context.route("**/Pay", (route) => {
    request = Buffer.from(route.request().postDataJSON().request, "base64");
    const details = [
      {
        type: FailureSchema.typeName,
        value: Buffer.from(toBinary(FailureSchema, create(FailureSchema, { code: "expired" }))).toString("base64"),
      },
    ];
    return route.fulfill({ status: 400, json: { code: "failed_precondition", details } });
  });
  await rider.open(bill);
  await rider.press("Pay $2.75");
  await rider.see("To Metro · Declined");
  await rider.context.unroute("**/Pay");
  await rider.context.route(/GetHistory|GetStatus|GetConfirmation/, (route) => route.abort());
  await honest.gateway.pay({ request, attempt: 1n });
  await cluster.mineUntil(async () =>
    assert.equal((await cluster.network.rollupAccount(erin.key)).balance, before - 2_75n),
  );

  // She presses Pay, and turns to another tab before the answer. With no news of it, the form cannot warn her sooner.
  const page = await rider.open(bill);
  await rider.see(/You have .* to spend/);
  let letThrough = () => {};
  const turnedAway = new Promise<void>((resolve) => (letThrough = resolve));
  await page.route("**/Pay", (route) => turnedAway.then(() => route.continue()).catch(() => {}));
  await page.evaluate(`addEventListener("submit", () => {
    Object.defineProperty(document, "hidden", { value: true });
    dispatchEvent(new Event("blur"));
    document.dispatchEvent(new Event("visibilitychange"));
  })`);
  await rider.press("Pay $2.75");
  letThrough();
  await rider.see("Its order is closed");

  await rider.open(bill);
  await rider.press("Pay $2.75");
  await rider.see("Its order is closed");
  await rider.context.close();
  assert.equal(before - (await confirmed(erin)), 2_75n);
});

/** Gives a failed payment's sender what it lacked, and has its payee collect it. */
async function staysDeclined(request: Uint8Array): Promise<void> {
  const { from } = decodeRequest(cluster.network.params.chain, request);
  assert.equal((await new Wallet(cluster.network, named("alice"), memoryStore()).pay(from, 2_00n)).state, "confirmed");
  await assert.rejects(honest.gateway.pay({ request, attempt: 1n }), { code: "declined" });
}

test("a forced payment that has failed unseen is not charged beside its repeat", async () => {
  const frank = named("frank");
  const seen: Uint8Array[] = [];
  const submit: Services["base"]["submit"] = (call) => (seen.push(...call.transactions!), honest.base.submit(call));
  const pay = () => Promise.reject(new KestrelError("unavailable"));
  const down = await Network.open({ ...honest, base: { ...honest.base, submit }, gateway: { ...honest.gateway, pay } });
  const store = memoryStore();
  const forcing = new Wallet(down, frank, store);
  const amount = (await confirmed(frank)) + 1n;
  const { id } = await forcing.pay(metro, amount);
  assert.equal((await forcing.sendAgain(id, true)).state, "queued");
  const { height } = (await cluster.network.queueEntry(id))!;
  await cluster.mineUntil(async () => assert((await cluster.network.tip()).clock >= height, "it has not run"));

  // No poll has shown her the failure. She pays what she can, as soon as the wallet lets her.
  const wallet = new Wallet(cluster.network, frank, store);
  assert.equal((await cluster.mineUntil(() => wallet.pay(metro, 1_00n))).state, "confirmed");
  await staysDeclined(seen[0]!);
});

test("a forced payment whose outcome is not known gets no tick", () => {
  const item = { id: "", kind: "pay", from: metro, to: metro, amount: 1n, depth: 0n, timeMs: 0, forced: true } as const;
  assert.equal(statusOf({ ...item, state: "processed" }, cluster.network.params).tone, "warn");
});

test("a forced payment that a follower falsely says took effect is not charged beside its repeat", async () => {
  const ferry = named("ferry");
  const seen: Uint8Array[] = [];
  const submit: Services["base"]["submit"] = (call) => (seen.push(...call.transactions!), honest.base.submit(call));
  const pay = () => Promise.reject(new KestrelError("unavailable"));
  const down = await Network.open({ ...honest, base: { ...honest.base, submit }, gateway: { ...honest.gateway, pay } });
  const store = memoryStore();
  const forcing = new Wallet(down, ferry, store);
  const { id } = await forcing.pay(metro, (await confirmed(ferry)) + 1n);
  assert.equal((await forcing.sendAgain(id, true)).state, "queued");
  const { height } = (await cluster.network.queueEntry(id))!;
  await cluster.mineUntil(async () => assert((await cluster.network.tip()).clock >= height, "it has not run"));
  await eventually(async () =>
    assert((await honest.follower.getStatus({ ids: [id] })).receipts[0]!.failure, "it has not failed"),
  );

  const getStatus: Services["follower"]["getStatus"] = async (call) => {
    const status = await honest.follower.getStatus(call);
    return { ...status, receipts: status.receipts.map((receipt) => ({ ...receipt, failure: "" })) };
  };
  const wallet = new Wallet(
    await Network.open({ ...honest, follower: { ...honest.follower, getStatus } }),
    ferry,
    store,
  );
  assert.equal((await cluster.mineUntil(() => wallet.pay(metro, 1_00n))).state, "confirmed");
  await staysDeclined(seen[0]!);
});

test("an old receipt that says Not sent does not hide that another tab has sent it since", async (t) => {
  const link = `/#pay=${addressOf(named("kiosk").key)}&amount=1.50`;
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(named("metro"));
  const first = await rider.open(link);
  const failure = toBinary(FailureSchema, create(FailureSchema, { code: "busy" }));
  const details = [{ type: FailureSchema.typeName, value: Buffer.from(failure).toString("base64") }];
  await first.route("**/Pay", (route) => route.fulfill({ status: 503, json: { code: "unavailable", details } }));
  await rider.press("Pay $1.50");
  await first.locator(".receipt").getByRole("button", { name: "Send again" }).waitFor();
  await first.route("**/kestrel.v1.*/*", () => {}); // from now on this tab hears nothing
  await first.evaluate('dispatchEvent(new Event("blur"))');

  const second = (rider.page = await rider.context.newPage());
  await second.goto("/");
  const arrived = new Promise((resolve) => second.route("**/Pay", (route) => resolve(route.fetch())));
  await rider.press("Send again");
  await arrived;
  await second.close();

  rider.page = first;
  await rider.hasStored("unanswered", /"150"},"pressedMs/);
  await first.evaluate('dispatchEvent(new Event("focus"))');
  await rider.unlocked();
  assert.match(await first.innerText(".receipt"), /Not sent/);
  assert.match(await (await rider.open(link)).innerText("dialog"), /You already sent \$1.50/);
});

test("a disputed payment that is being sent without the operator is not shown as confirmed again", async (t) => {
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(named("dave"));
  await rider.context.route(/\/Pay$|\/GetConfirmation/, (route) => route.fulfill({ json: { position: "999999" } }));
  await rider.context.route("**/GetStatus*", (route) => {
    const { ids }: { ids: string[] } = route.request().postDataJSON();
    const final = { stage: "STAGE_FINAL", kind: "pay", position: "999999", batchHeight: "1" };
    return route.fulfill({ json: { receipts: ids.map((id) => ({ id, ...final })) } });
  });
  await rider.context.route("**/Submit", (route) => route.abort());
  await rider.open(fareLink);
  await rider.press("Pay $2.75");
  await rider.see("To Metro · Disputed");
  const receipt = rider.page.getByRole("dialog");
  await receipt.getByRole("button", { name: "Send without the operator" }).click();
  await eventually(async () => assert.doesNotMatch(await receipt.innerText(), /Disputed/));
  assert.doesNotMatch(await receipt.innerText(), /Confirmed/);
});
