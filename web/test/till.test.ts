// A vendor's day at the till: a bill that is paid twice, a reorg, a crash, a refund from three places, and the books.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { addressOf, formatOrder, memoryStore, prepareRefund, readHistory, Wallet } from "../src/client";
import { newOrder } from "../src/client/orders";
import { orderIn } from "./bills";
import { lowestOpenOrder } from "../src/client/refunds";
import { launch, scan, Visitor, zoneAtNoon } from "./browser";
import { Cluster, eventually, named } from "./harness";

let cluster: Cluster;
let browser: Browser;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start();
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

test("the order of a refund by hand is the lowest with its number that is still open", () => {
  const from = (height: bigint, number: bigint, to = 1n << 64n) => ({ from: newOrder(height, number), to });
  const chosen = (...gaps: { from: bigint; to: bigint }[]) => lowestOpenOrder(newOrder(100n, 5n), { gaps });
  assert.equal(chosen({ from: 1n, to: 3n }), newOrder(100n, 5n));
  assert.equal(chosen(from(90n, 9n)), newOrder(100n, 5n));
  assert.equal(chosen(from(100n, 6n)), newOrder(101n, 5n));
  assert.equal(chosen(from(0n, 0n, newOrder(100n, 5n)), from(200n, 5n)), newOrder(200n, 5n));
});

test("the next try of a declined refund keeps its expiry (N771)", async () => {
  const { network } = cluster;
  const [signer, store] = [named("dave"), memoryStore()];
  const wallet = new Wallet(network, signer, store);
  const tip = await eventually(() => network.tip());
  const intent = { order: network.drawOrder(tip), expiry: tip.height + 20_000n };
  const first = await wallet.pay(named("erin").key, 1_000_00n, intent);
  await wallet.tryAgain(first.id);
  const expiries = wallet.records().flatMap(({ purchase }) => purchase.tries.map(({ expiry }) => expiry));
  assert.deepEqual(new Set(expiries), new Set([intent.expiry]));
});

test("a bill that two keys paid is shown, is refunded once, and the day closes on the chain's balance", async () => {
  const { network } = cluster;
  const kiosk = named("kiosk");
  const timezoneId = zoneAtNoon();
  const till = await Visitor.at(browser, cluster.report.web, { timezoneId });
  await till.restore(kiosk);
  const page = await till.open("/vendor.html");
  await page.getByLabel("Price").fill("3.20");
  const order = orderIn(await scan(till, "Payment link"));
  await cluster.mine(10n);
  await new Wallet(network, named("bob"), memoryStore()).pay(kiosk.key, 3_20n, { order });
  await till.see("Paid $3.20");
  await till.press("Next sale");
  const { id } = await new Wallet(network, named("carol"), memoryStore()).pay(kiosk.key, 3_20n, { order });
  const row = page.locator(`li[data-id="${id}"]`);
  await row.getByText("Bill paid twice").waitFor();
  const refund = row.getByRole("button", { name: "Refund" });
  assert.equal(await refund.count(), 0, "a sale that is not final can be refunded");

  await cluster.console.reorg({ depth: 8n, drop: true });
  await cluster.console.setOperator({ running: false, followers: true });
  await cluster.console.setOperator({ running: true, followers: true });
  await cluster.mineUntil(async () => assert.equal(await refund.count(), 1));
  const { activity } = await eventually(async () => readHistory(network, kiosk.key, 10, await network.tip()));
  const sale = activity.find((item) => item.id === id)!;
  const laptops = (await eventually(() => prepareRefund(network, sale)))!;
  await till.unlocked();
  await refund.click();
  await till.check("till-refund");
  await till.press("Refund $3.20");
  await till.see(`Order ${formatOrder(laptops.order!)}`);
  await till.press("Done");
  await row.getByText("Refunded").waitFor();
  await new Wallet(network, kiosk, memoryStore()).pay(sale.from, sale.amount, laptops);
  await cluster.mineUntil(async () => assert.equal(await till.amount("Final"), "$103.20"));
  await cluster.kestrel(`refund ${id}`);
  assert.equal(await eventually(() => prepareRefund(network, sale)), undefined);
  assert.equal((await network.services.gateway.getConfirmedAccount({ key: sale.from })).balance, 100_00n);
  await row.scrollIntoViewIfNeeded();
  await till.see("Refund of the payment of");
  await till.check("till-refunded");

  await till.press("Close the day");
  await till.see("Final balance");
  const figures = await page.locator("dialog dl > div").allTextContents();
  assert.deepEqual(figures, ["At midnight$100.00", "Sales (2)$6.40", "Refunds (1)−$3.20", "Final balance$103.20"]);
  await till.see("a second time: 1");
  await till.check("till-day");
  const day = await till.download("Save the day as CSV");
  const offset = timezoneId === "Etc/GMT+0" ? "Z" : "[+-]\\d\\d:00";
  assert.match(day, /gift\r\n,0,opening balance,,,,100.00,,,\r\n/);
  assert.match(day, new RegExp(`${offset},\\d+,refund,.*,-3.20,103.20,\\w+,${id},`));
  assert.match(
    day,
    /\r\n,,left out as not yet final: whatever comes later in the day,+\r\n,\d+,closing balance,,,,103.20,,,\r\n$/,
  );
});

test("the till shows a confirmed payment that no follower has, and calls only the right amount paid (N772)", async (t) => {
  const stall = named("ferry");
  const till = await Visitor.at(browser, cluster.report.web);
  t.after(() => till.context.close());
  await till.context.route(/GetHistory|FindPayments/, (route) => route.fulfill({ json: {} }));
  const page = await till.open(`/vendor.html#${addressOf(stall.key)}`);
  await page.getByLabel("Price").fill("3.20");
  for (const [amount, shown] of [
    [5_00n, "Too much: $5.00 for $3.20"],
    [1_00n, "Only $1.00 of $3.20 paid"],
    [3_20n, "Paid $3.20"],
  ] as const) {
    const order = orderIn(await scan(till, "Payment link"));
    const wallet = new Wallet(cluster.network, named("erin"), memoryStore());
    // A leader notes a payment that it confirms again, so neither a failover nor a late first question loses it.
    await eventually(async () => {
      const [sent] = wallet.list();
      await (sent ? wallet.sendAgain(sent.id) : wallet.pay(stall.key, amount, { order }));
      await till.sees(shown);
    });
    await till.see("It is confirmed, says the operator");
    assert.equal(await page.locator(".request .notice.good").count(), amount === 3_20n ? 1 : 0);
    await till.press("Next sale");
  }
});
