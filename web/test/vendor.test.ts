// The vendor view, from the first payment to the books.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { type Activity, addressOf, type Key, memoryStore, Signer, Takings, Wallet } from "../src/client";
import { sum } from "../src/client/bytes";
import { money, parseMoney } from "../src/ui/format";
import { launch, scan, Visitor, zoneAtNoon } from "./browser";
import { Cluster, eventually, named } from "./harness";

const shop = new Signer();
const riders = ["alice", "bob", "carol", "dave", "erin"];
/** With five riders, more than one page of history. */
const paymentsEach = 210;

let cluster: Cluster;
let browser: Browser;
let vendor: Visitor;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start();
  vendor = await Visitor.at(browser, cluster.report.web);
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** Downloads the statement, checks each row against the one before, and returns the rows. */
async function statement(visitor: Visitor) {
  const cents = (text = "") => (text.startsWith("-") ? -parseMoney(text.slice(1))! : (parseMoney(text) ?? 0n));
  const [head, ...lines] = (await visitor.download("Statement")).trimEnd().split("\r\n");
  assert.equal(head, "time,block,kind,counterparty,id,amount,balance,order,refund_of,gift");
  const rows = lines.map((line) => {
    const [time, , kind, counterparty, id, amount, balance] = line.split(",");
    return { time: Date.parse(time!), kind, counterparty, id, amount: cents(amount), balance: cents(balance) };
  });
  rows.slice(1).forEach((row, i) => assert.equal(row.balance, rows[i]!.balance + row.amount));
  return { opening: rows[0]!.balance, entries: rows.slice(1, -1), closing: rows.at(-1)!.balance };
}

/**
 * Waits for the operator's verdict on a payment. A wallet that has heard nothing in a few tries answers "sending", and
 * its page then sends the same bytes again. These wallets have no page, so this does that. Any other answer stands.
 */
function verdictOn(wallet: Wallet, payment: Activity): Promise<Activity> {
  return eventually(async () => {
    if (payment.state === "sending") payment = await wallet.sendAgain(payment.id);
    assert.notEqual(payment.state, "sending");
    return payment;
  });
}

async function finalBalance(key: Key): Promise<bigint> {
  return BigInt((await cluster.kestrel(`balance ${addressOf(key)}`)).final);
}

test("a rider pays by the vendor's QR code, and the vendor sees it arrive", async () => {
  await vendor.open("/vendor.html");
  await vendor.see("Take payments");
  await vendor.check("vendor-choose");
  await cluster.console.faucet({ key: shop.key });
  await new Wallet(cluster.network, shop, memoryStore()).topUp(1_00n);
  await vendor.restore(shop);
  await vendor.open("/vendor.html");
  await vendor.see("Your till is being opened");
  // Mining until the page's next poll could make the top-up final.
  await cluster.mineUntil(() => cluster.network.services.gateway.getConfirmedAccount({ key: shop.key }));
  await vendor.seeAmount("Posted", "$1.00");
  await vendor.page.getByLabel("Your name").fill("Café Falco");
  await vendor.page.getByLabel("Price").fill("3.20");

  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(named("frank"));
  const link = await scan(vendor, "Payment link");
  assert(link.includes(`#pay=${addressOf(shop.key)}&`), link);
  await rider.open(link);
  await rider.press("Pay $3.20");
  await rider.see(/To Café Falco · (Confirmed|Posted)/);
  await rider.context.close();
  await vendor.see("+$3.20");
  await vendor.seeAmount("Confirmed", "$4.20");
  await vendor.seeAmount("Posted", "$4.20");
  assert.equal(await vendor.amount("Final"), "$0.00");
});

test("after a rush, a reorg and a cash-out, the statement reconciles with the final balance", async () => {
  const paid = new Map<string, bigint>();
  const wallets = riders.map((name) => new Wallet(cluster.network, named(name), memoryStore()));
  const pay = async (wallet: Wallet, amount: bigint) => {
    const payment = await verdictOn(wallet, await wallet.pay(shop.key, amount));
    assert.equal(payment.state, "confirmed");
    paid.set(payment.id, amount);
  };
  await Promise.all(
    wallets.map(async (wallet) => {
      for (let i = 0; i < paymentsEach; i++) await pay(wallet, BigInt(1 + (i % 70)));
    }),
  );
  await cluster.mine(2n);
  await cluster.console.reorg({ depth: 30n, drop: true });
  const takings = 4_20n + sum([...paid.values()]);
  await vendor.seeAmount("Confirmed", money(takings));
  await vendor.press("Cash out");
  await vendor.page.getByLabel("Amount").fill("100");
  await vendor.check("cash-out");
  await vendor.press("Cash out $100.00");
  await vendor.press("Done");
  await cluster.mineUntil(() => vendor.sees("Paid out"));
  await vendor.seeAmount("Final", money(takings - 100_00n));

  // These are not final, so the statement must leave them out.
  const late = [2_75n, 4_50n, 3_20n];
  for (const [i, amount] of late.entries()) await wallets[i]!.pay(shop.key, amount);
  await vendor.seeAmount("Posted", money(takings - 100_00n + sum(late)));

  const { opening, entries, closing } = await statement(vendor);
  await vendor.see("ending on the proved final balance");
  assert.deepEqual([opening, closing], [0n, takings - 100_00n]);
  assert.equal(closing, await finalBalance(shop.key));
  assert.equal(entries.length, paid.size + 3);
  assert.deepEqual(new Map(entries.filter(({ id }) => paid.has(id!)).map(({ id, amount }) => [id, amount])), paid);
  assert.deepEqual([entries[0]!.kind, entries.at(-1)!.kind], ["top-up", "withdrawal"]);
  assert.equal(entries[1]!.counterparty, addressOf(named("frank").key));
  assert(entries.every(({ time }) => Math.abs(time - Date.now()) < 3_600_000));
  await vendor.page.evaluate("scrollTo(0, 0)");
  await vendor.check("vendor");
});

test("a till watches an account without its key", async () => {
  const { key } = named("metro");
  const till = await Visitor.at(browser, cluster.report.web);
  await till.open("/vendor.html");
  await till.page.getByLabel("Address").fill(addressOf(key));
  await till.press("Set up this till");
  await till.seeAmount("Final", "$102.75");
  assert.equal(await till.page.getByRole("button", { name: "Cash out" }).count(), 0);
  const { opening, closing } = await eventually(() => statement(till));
  assert.deepEqual([opening, closing], [100_00n, await finalBalance(key)]);
  await till.check("vendor-till");
});

test("takings are what was sold today, and a statement says what it leaves out (U3)", async (t) => {
  const stall = new Signer();
  await new Wallet(cluster.network, named("ferry"), memoryStore()).topUp(5_00n, stall.key);
  await cluster.mineUntil(() => cluster.network.services.gateway.getConfirmedAccount({ key: stall.key }));
  const seller = await Visitor.at(browser, cluster.report.web, { timezoneId: zoneAtNoon() });
  t.after(() => seller.context.close());
  await seller.restore(stall);
  const page = await seller.open("/vendor.html");
  const takingsAre = (text: string) =>
    eventually(async () => assert.equal(await page.innerText(".hero .figure"), text));
  await new Wallet(cluster.network, named("ferry"), memoryStore()).pay(stall.key, 3_20n);
  await seller.seeAmount("Posted", "$8.20");
  await takingsAre("$3.20");
  await seller.download("Statement");
  await seller.see("It leaves out 2 newer entries");

  await seller.press("Cash out");
  await seller.press("Cash out $8.20");
  await seller.see(/Withdrawal · (Confirmed|Posted)/);
  await page.reload();
  await seller.see("You already sent $8.20");
  await seller.press("Done");
  await cluster.mineUntil(() => seller.sees("Paid out"));
  await takingsAre("$3.20");
  const tomorrow = new Takings(cluster.network, stall.key, Date.now() + 3_600_000);
  assert.equal((await eventually(async () => tomorrow.read(await cluster.network.tip()))).total, 0n);
});
