// A purchase's order travels with its link and its form's address, so it is charged once wherever it is opened.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { addressOf, formatOrder, memoryStore, Network, Signer, Transfers, Wallet } from "../src/client";
import { failWith, newBill, orderIn } from "./bills";
import { launch, scan, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

const kiosk = named("kiosk").key;
const printed = (amount: string, to = kiosk) => `/#pay=${addressOf(to)}&amount=${amount}&name=Kiosk`;

let cluster: Cluster;
let browser: Browser;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start();
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const confirmed = async (key: string) =>
  (await eventually(() => cluster.network.services.gateway.getConfirmedAccount({ key }))).balance;
const base = async (key: string) => (await eventually(() => cluster.network.baseAccount(key))).balance;
const device = (name: string) => new Wallet(cluster.network, named(name), memoryStore());

async function phoneOf(t: TestContext, name?: string): Promise<Visitor> {
  const visitor = await Visitor.at(browser, cluster.report.web);
  t.after(() => visitor.context.close());
  if (name) await visitor.restore(named(name));
  return visitor;
}

test("a till's bill is charged once through a reload, a new tab and a second device, and the next is another", async (t) => {
  const before = await confirmed(kiosk);
  const [till, first, second] = await Promise.all([phoneOf(t), phoneOf(t, "alice"), phoneOf(t, "alice")]);
  await (await till.open(`/vendor.html#${addressOf(kiosk)}`)).getByLabel("Price").fill("3.20");
  const bill = await scan(till, "Payment link");
  await till.page.reload();
  assert.equal(await scan(till, "Payment link"), bill);

  await first.open(bill);
  await first.press("Pay $3.20");
  assert.match(bill, /order=ord1/);
  await first.see(`Order ${formatOrder(orderIn(bill))}`);
  await till.see("Paid $3.20");
  await till.check("vendor-paid");
  await first.page.reload();
  await first.see("You already sent $3.20");
  await first.open(bill);
  await first.see("You already sent $3.20");
  await first.check("bill-paid");
  assert.equal(await first.page.getByRole("button", { name: "another purchase" }).count(), 0);
  await second.open(bill);
  await second.see("You already sent $3.20");
  assert.equal((await confirmed(kiosk)) - before, 3_20n);

  await till.press("Next sale");
  await second.open(await scan(till, "Payment link"));
  await second.press("Pay $3.20");
  await till.see("Paid $3.20");
  assert.equal((await confirmed(kiosk)) - before, 6_40n);
  await till.page.getByLabel("A code to print").check();
  assert.doesNotMatch(await scan(till, "Payment link"), /order/);
});

test("a form's address has its order before anything is sent, and a device that is shown no history pays nothing", async (t) => {
  const before = await confirmed(kiosk);
  const [first, second] = await Promise.all([phoneOf(t, "bob"), phoneOf(t, "bob")]);
  await first.open(printed("1.00"));
  let address = "";
  await first.page.route("**/Pay", async (route) => {
    address = await first.page.evaluate("location.href");
    await route.continue();
  });
  await first.press("Pay $1.00");
  await first.see(/· (Confirmed|Posted)/);
  await cluster.mine(1n);
  await second.context.route(/GetHistory|GetOrder|FindPayments/, (route) => route.abort());
  await second.open(address);
  await second.press("Pay $1.00");
  await second.see("· Unknown"); // closed does not mean paid
  await second.context.unrouteAll();
  await second.see("· Already paid");
  await second.check("already-paid");
  assert.equal((await confirmed(kiosk)) - before, 1_00n);

  await first.press("Done");
  await first.press("Top up");
  await first.page.getByLabel("Amount").fill("5");
  await first.press("Top up $5.00");
  await first.see("· Arriving");
  await first.page.reload();
  await first.see("You already sent $5.00");
  await first.open(`${printed("1.00")}&order=ord1sqqq05xt0x32qpljuj3`);
  await first.see("The order in that link cannot be read");
});

test("after a decline, more money and another payment, trying again is confirmed at once (U6)", async (t) => {
  const rider = await phoneOf(t, "carol");
  // Her page has not heard that she has too little.
  await rider.context.route("**/GetConfirmedAccount*", (route) => route.fulfill({ json: { balance: "20000" } }));
  await rider.open(printed("110.00"));
  const sending = rider.page.waitForRequest("**/Pay");
  await rider.press("Pay $110.00");
  await rider.see("· Declined");
  await rider.context.unrouteAll();
  const id = (await rider.page.locator("li[data-id]").getAttribute("data-id"))!;
  await device("ferry").pay(named("carol").key, 50_00n);
  await rider.open(printed("1.00", named("metro").key));
  await rider.press("Pay $1.00");
  await rider.see(/· (Confirmed|Posted)/);

  await rider.open("/");
  await rider.seeAmount("Spendable", "$149.00");
  await rider.press("Try again");
  await eventually(async () => assert.equal(await confirmed(named("carol").key), 39_00n));
  const request = Buffer.from((await sending).postDataJSON().request, "base64");
  await assert.rejects(cluster.network.services.gateway.pay({ request, attempt: 1n, protocol: 5 }), {
    code: "nonce_used",
  });
  assert.equal(await confirmed(named("carol").key), 39_00n);

  await rider.open(`/explorer.html#${id}`);
  await rider.see("it moved nothing, and never can");
  for (const text of ["$110.00", /^ord1/, "Orders run from block 0"]) await rider.see(text);
  await rider.check("explorer-declined");
  const order = (await rider.page.getByText(/^ord1/).textContent())!;
  for (const text of [order, `${cluster.report.web}${printed("110.00")}&order=${order}`]) {
    await rider.open("/explorer.html");
    await rider.page.getByRole("searchbox").fill(text);
    await rider.page.keyboard.press("Enter");
    await rider.see(/posted, \d+ of 64/);
    await rider.sees("$110.00");
  }
  await rider.check("explorer-order");
});

test("Try again is the next try, and a device with no record goes on past those that were declined", async (t) => {
  const bill = await newBill(cluster);
  const elsewhere = device("dave");
  const { id } = await elsewhere.pay(kiosk, 110_00n, bill);
  assert.equal((await elsewhere.tryAgain(id)).failure, "insufficient_funds");
  await device("ferry").pay(named("dave").key, 20_00n);

  const rider = await phoneOf(t, "dave");
  await rider.open(`${printed("110.00")}&order=${formatOrder(bill.order)}`);
  await rider.page.route("**/Pay", (route) => failWith(route, "expired"), { times: 1 });
  await rider.press("Pay $110.00");
  await rider.see("· Declined");
  await rider.check("declined-try-again");
  await rider.page.getByRole("dialog").getByRole("button", { name: "Try again" }).click();
  await rider.see(/· (Confirmed|Posted)/);
  assert.equal(await confirmed(named("dave").key), 10_00n);
});

test("an order that paid somebody else is not called paid", async () => {
  const bill = await newBill(cluster);
  const wallet = device("metro");
  await wallet.pay(named("ferry").key, 1_00n, bill);
  await assert.rejects(wallet.pay(kiosk, 1_00n, bill), { code: "order_taken" });
  await cluster.mineUntil(async () =>
    assert.equal((await device("metro").pay(kiosk, 1_00n, bill)).failure, "order_taken"),
  );
});

test("a payment from before her account opened does not hold up the next to that payee", async () => {
  const rider = new Signer();
  const wallet = new Wallet(cluster.network, rider, memoryStore());
  const { id } = await wallet.pay(kiosk, 1_00n);
  await eventually(async () => assert.equal((await wallet.sendAgain(id)).failure, "unknown_account"));
  await device("ferry").topUp(5_00n, rider.key);
  await cluster.mineUntil(() => cluster.network.services.gateway.getConfirmedAccount({ key: rider.key }));
  assert.equal((await wallet.pay(kiosk, 1_00n)).state, "confirmed");
});

test("base money is refused for a bill (N562)", async (t) => {
  const rider = await phoneOf(t, "erin");
  const { order } = await newBill(cluster);
  await rider.press("Send base money");
  await rider.page.getByLabel("Their address").fill(`${printed("3.20")}&order=${formatOrder(order)}`);
  await rider.press("Continue");
  await rider.see("That is a bill, and base money cannot pay one");
  await rider.check("bill-in-base-money");
  assert.equal(await base(named("erin").key), 1000_00n);
});

test("a bill from before protocol 5 that base money may have paid is not paid again", async () => {
  const network = await Network.open(cluster.network.services);
  const { order } = await newBill(cluster);
  const { order: unpaid } = await newBill(cluster);
  await new Transfers(network, named("metro"), memoryStore()).send(kiosk, 2_00n, { order, isBaseOrder: true });
  await cluster.mineUntil(async () => assert(!(await network.isOpenOnBase(named("metro").key, order))));
  Object.defineProperty(network, "version5From", { get: () => undefined, set: () => {} });
  const wallet = new Wallet(network, named("metro"), memoryStore());
  await assert.rejects(wallet.pay(kiosk, 2_00n, { order }), { code: "closed_on_base" });
  assert.equal((await wallet.pay(kiosk, 1n, { order: unpaid })).state, "confirmed");
});

test("an order that is named for a second payee still stops a repeat to the first", async () => {
  const { services } = cluster.network;
  const gateway = { ...services.gateway, pay: () => Promise.reject(new Error("the line broke")) };
  const wallet = new Wallet(await Network.open({ ...services, gateway }), named("alice"), memoryStore());
  const { order } = await newBill(cluster);
  await wallet.pay(kiosk, 1n, { order });
  await wallet.pay(named("ferry").key, 1n, { order });
  await assert.rejects(wallet.pay(kiosk, 1n), { code: "already_sent" });
});

test("a transfer whose order was paid is not called declined (W6)", async () => {
  const retry = { ...(await newBill(cluster)), isBaseOrder: true };
  const send = () => new Transfers(cluster.network, named("ferry"), memoryStore()).send(kiosk, 2_00n, retry);
  await eventually(send);
  await cluster.mine(1n);
  assert.equal((await eventually(send)).state, "unknown");
});

test("a payment with no answer is sent again only when she asks, and stops a new one to its payee", async (t) => {
  const rider = await phoneOf(t, "frank");
  await rider.context.route("**/Pay", (route) => route.abort());
  await rider.open(printed("3.20"));
  await rider.press("Pay $3.20");
  await rider.see("· No answer");
  await rider.check("no-answer");
  await rider.context.unrouteAll();
  await rider.open("/");
  await rider.polled();
  assert.equal(await confirmed(named("frank").key), 100_00n);

  await rider.open(printed("3.20"));
  await rider.see("You already sent $3.20");
  await rider.see("This is another purchase");
  await rider.check("pay-in-doubt");
  await rider.page.getByRole("dialog").getByRole("button", { name: "Send again" }).click();
  await rider.see(/· (Confirmed|Posted)/);
  assert.equal(await confirmed(named("frank").key), 96_80n);
});

// It comes last, since it stops the operator.
test("with a reorg and no operator, the till keeps the sale, no screen promises a time, and she forces the bill", async (t) => {
  await cluster.mineTo(41n);
  const [till, rider] = await Promise.all([phoneOf(t), phoneOf(t, "erin")]);
  const shop = named("bob").key;
  await till.context.route(/FindPayments|GetHistory/, (route) => route.fulfill({ json: {} })); // it has yet to be posted
  await (await till.open(`/vendor.html#${addressOf(shop)}`)).getByLabel("Price").fill("3.20");
  await rider.open(await scan(till, "Payment link"));
  await rider.press("Pay $3.20");
  await till.see("Paid $3.20");
  await rider.see("· Posted");
  await cluster.console.setOperator({ running: false });
  await cluster.console.reorg({ depth: 20n, drop: true });
  await till.context.unrouteAll();
  await till.press("Next sale");
  await till.see(/\$3.20 was confirmed at .* and has not arrived yet/);
  await till.check("till-unposted");
  await till.press("Close the day");
  await till.see("These were shown as paid, and are not in these books");
  await till.check("till-day-unposted");
  await till.escape();

  await rider.see("· Reverted");
  assert.doesNotMatch(await rider.page.innerText(".receipt"), /Final/);
  await rider.check("receipt-reverted");
  await rider.page.getByRole("dialog").getByRole("button", { name: "Send without the operator" }).click();
  await rider.see("· Queued");
  await cluster.mineUntil(() => rider.sees(/· (Posted|Final)/));
  await till.page.getByText("has not arrived yet").waitFor({ state: "detached" });
  await cluster.console.setOperator({ running: true });
  await cluster.mineUntil(() => rider.sees("· Final"));
  assert.equal(await confirmed(named("erin").key), 96_80n);
});
