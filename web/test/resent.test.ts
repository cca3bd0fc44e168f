// Base money that a reorg drops: she is told what became of it, and does not pay it twice (N390, N392).

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { addressOf, formatOrder } from "../src/client";
import { launch, Visitor } from "./browser";
import { newBill } from "./bills";
import { Cluster, eventually, named } from "./harness";

let cluster: Cluster, browser: Browser;
before(async () => {
  browser = await launch();
  cluster = await Cluster.start();
  await cluster.mine(45n);
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));
const base = async (who: string) => (await eventually(() => cluster.network.baseAccount(named(who).key))).balance;

async function openBill(rider: Visitor, link: string): Promise<void> {
  await rider.press("Send base money");
  await rider.page.getByLabel("Their address or payment link").fill(link);
  await rider.press("Continue");
}

for (const [who, url] of [
  ["bob", "/"],
  ["carol", "/exit.html"],
] as const) {
  test(`base money that a reorg dropped while ${url} was closed is not charged beside its repeat`, async () => {
    await cluster.mine(41n); // so the reorg takes nothing of an earlier test's
    const rider = await Visitor.at(browser, cluster.report.web);
    await rider.restore(named(who));
    await rider.open(url);
    const before = await base("kiosk");
    const bill = `#pay=${addressOf(named("kiosk").key)}&amount=40&order=${formatOrder((await newBill(cluster)).order)}`;
    await openBill(rider, bill);
    await rider.press("Send $40.00");
    await rider.see("It is in a block");
    await rider.open("about:blank"); // she closes the page
    await cluster.console.reorg({ depth: 40n, drop: true });
    await cluster.mine(70n);
    assert.equal(await base("kiosk"), before); // so the kiosk tells her that nothing came
    await rider.open(url);
    await eventually(async () => assert.equal((await base("kiosk")) - before, 40_00n));
    await openBill(rider, bill);
    await rider.see("You already sent $40.00");
    assert.equal(await rider.page.getByRole("button", { name: "Send $40.00" }).count(), 0);
    await cluster.mine(3n);
    assert.equal((await base("kiosk")) - before, 40_00n);
    await rider.see("It went through late");
    await rider.context.close();
  });
}

test("base money that was shown as sent and cannot be put back stays in sight, behind three later transfers", async () => {
  const rider = await Visitor.at(browser, cluster.report.web);
  await cluster.kestrel("key restore rider", await rider.create());
  await cluster.kestrel("transfer alice rider 10");
  await cluster.mine(41n);
  await cluster.kestrel("transfer bob rider 100"); // which the reorg drops
  await rider.seeAmount("Base", "$110.00");
  const before = await base("kiosk");
  for (const [to, amount] of [["kiosk", "80.00"], ...Array(3).fill(["ferry", "1.00"])]) {
    await rider.press("Send base money");
    await rider.page.getByLabel("Their address or payment link").fill(addressOf(named(to).key));
    await rider.press("Continue");
    await rider.page.locator("#amount").fill(amount);
    await rider.press(`Send $${amount}`);
    await rider.page.locator("dialog").getByText("It is in a block").waitFor();
    await rider.press("Done");
  }
  await cluster.console.reorg({ depth: 40n, drop: true });
  await rider.seeAmount("Base", "$7.00");
  await cluster.mineUntil(() => rider.sees("This page no longer sends it"));
  await cluster.kestrel("transfer bob rider 100"); // bob repeats his
  await cluster.mine(45n);
  assert.equal(await base("kiosk"), before);
  const row = rider.page.locator(".line", { hasText: "$80.00 to" });
  await row.getByText("Reverted").waitFor();
  await rider.check("declined-base");
  await rider.press("Dismiss");
  await row.waitFor({ state: "detached" });

  // N1366: the kiosk, which saw nothing come, gives her a bill.
  const bill = `#pay=${addressOf(named("kiosk").key)}&amount=80&order=${formatOrder((await newBill(cluster)).order)}`;
  await openBill(rider, bill);
  await rider.press("Send $80.00");
  await rider.see("an earlier payment to this address can still be charged");
  assert.equal(await base("kiosk"), before);
  await rider.unlocked();
  await rider.page.getByLabel("Pay this as well").check();
  await rider.press("Send $80.00");
  await eventually(async () => assert.equal((await base("kiosk")) - before, 80_00n));
});
