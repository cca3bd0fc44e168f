// V7: what the till counts as a sale, and the closing of a day that has ended.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { memoryStore, readStatement, Wallet } from "../src/client";
import { orderIn } from "./bills";
import { launch, scan, Visitor, zoneAtNoon } from "./browser";
import { Cluster, named } from "./harness";

let cluster: Cluster;
let browser: Browser;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start();
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const walletOf = (name: string) => new Wallet(cluster.network, named(name), memoryStore());

test("the till counts no refund as a sale, tells a split bill from a double one, and closes yesterday", async () => {
  const kiosk = named("kiosk");
  const till = await Visitor.at(browser, cluster.report.web, { timezoneId: zoneAtNoon() });
  await till.restore(kiosk);
  const page = await till.open("/vendor.html");
  const rowOf = ({ id }: { id: string }) => page.locator(`li[data-id="${id}"]`);
  await page.getByLabel("Price").fill("3.20");
  async function sell(amount: bigint, shown: string) {
    const order = orderIn(await scan(till, "Payment link"));
    const { id } = await walletOf("bob").pay(kiosk.key, amount, { order });
    await till.see(shown);
    await till.press("Next sale");
    return { id, order };
  }
  const [split, double] = [await sell(1_00n, "Only $1.00"), await sell(3_20n, "Paid $3.20")];
  const bought = await walletOf("kiosk").pay(named("ferry").key, 5_00n);
  const crowd = walletOf("dave");
  for (let sales = 0; sales < 10; sales++) await crowd.pay(kiosk.key, 1n, { isNew: true }); // which fill the list
  await cluster.mineUntil(async () => assert.equal(await till.amount("Final"), "$99.30"));

  await rowOf(await walletOf("carol").pay(kiosk.key, 2_20n, { order: split.order }))
    .getByText("Split bill")
    .waitFor();
  await rowOf(await walletOf("carol").pay(kiosk.key, 3_20n, { order: double.order }))
    .getByText("Bill paid twice")
    .waitFor();
  await cluster.kestrel(`refund ${double.id}`);
  const received = rowOf(await cluster.kestrel(`refund ${bought.id}`));
  await cluster.mineUntil(async () => assert.equal(await till.amount("Final"), "$106.50"));
  await received.getByText("Refund of").waitFor();
  assert.equal(await received.getByRole("button", { name: "Refund" }).count(), 0);
  await till.seeAmount("Takings", "$9.70");
  await till.see("Less $3.20 of refunds, that is $6.50");

  const figures = async () => {
    await till.press("Close the day");
    await till.see("Final balance");
    return page.locator("dialog dl > div").allTextContents();
  };
  assert.deepEqual((await figures()).slice(1, 3), ["Sales (14)$9.70", "Refunds (1)−$3.20"]);
  await till.see("Sales less refunds: $6.50");
  await till.see("a second time: 1.");
  assert.match(await till.download("Save the day as CSV"), new RegExp(`,refund,.*,5.00,106.50,\\w+,${bought.id},`));
  await till.escape();

  const day = page.getByLabel("Day", { exact: true });
  await day.fill(new Date(Date.parse(await day.inputValue()) - 86_400_000).toISOString().slice(0, 10));
  assert.deepEqual(await figures(), [
    "At midnight$100.00",
    "Sales (0)$0.00",
    "Refunds (0)$0.00",
    "Final balance$100.00",
  ]);
  assert.doesNotMatch(await till.download("Save the day as CSV"), /left out/);
});

test("a period that has only just begun is too early, and the one before it closes on its own balance (N582)", async () => {
  const { network } = cluster;
  const { key } = named("metro");
  const sell = async (total: bigint) => {
    await walletOf("erin").pay(key, 1_00n);
    await cluster.mineUntil(async () => assert.equal((await readStatement(network, key)).closing, total));
  };
  const { closing, entries } = await readStatement(network, key);
  await sell(closing + 1_00n);
  const midnight = Date.now();
  await assert.rejects(readStatement(network, key, undefined, midnight), { code: "too_early" });
  await sell(closing + 2_00n);
  const ended = await readStatement(network, key, undefined, 1, midnight);
  assert.deepEqual([ended.entries, ended.closing, ended.complete], [entries + 1, closing + 1_00n, true]);
});

test("a refund is not called made while it has no verdict, and sending it again refunds once (W7)", async () => {
  const vendor = named("frank");
  const till = await Visitor.at(browser, cluster.report.web);
  await till.restore(vendor);
  const page = await till.open("/vendor.html");
  const { id } = await walletOf("erin").pay(vendor.key, 3_20n);
  const refund = page.locator(`li[data-id="${id}"]`).getByRole("button", { name: "Refund" });
  await cluster.mineUntil(async () => assert.equal(await refund.count(), 1));
  await till.context.route("**/Pay", (route) => route.abort());
  await till.unlocked();
  await refund.click();
  await till.press("Refund $3.20");
  await till.see("· No answer");
  await till.press("Done");
  await till.see("Refund on its way");
  assert.equal(await refund.count(), 0);
  await till.context.unrouteAll({ behavior: "ignoreErrors" });
  await till.press("Send again");
  await page.getByText("Refunded", { exact: true }).waitFor();
});
