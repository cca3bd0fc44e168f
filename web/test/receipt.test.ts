// A receipt that stays open after its request has left the list.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { addressOf, memoryStore, Wallet } from "../src/client";
import { launch, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

const fareLink = `/#pay=${addressOf(named("metro").key)}&amount=2.75&name=Metro`;
let cluster: Cluster;
let browser: Browser;
before(async () => {
  browser = await launch();
  cluster = await Cluster.start();
  await cluster.mine(70n);
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

test("a receipt that said not sent does not say so again once its payment is final and old", async (t) => {
  const payer = named("alice");
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(payer);
  await rider.open(fareLink);
  await cluster.console.setOperator({ running: false });
  await rider.press("Pay $2.75");
  const receipt = rider.page.locator(".receipt");
  await receipt.getByText("Not sent").waitFor();
  await cluster.console.setOperator({ running: true });
  await eventually(async () => {
    const again = receipt.getByRole("button", { name: "Send again" });
    if (await again.count()) await again.click({ timeout: 1000 });
    assert.match(await receipt.innerText(), /Confirmed|Posted/);
  });
  const friend = new Wallet(cluster.network, named("erin"), memoryStore());
  for (let i = 0; i < 10; i++) assert.equal((await friend.pay(payer.key, 1n)).state, "confirmed");
  await cluster.mine(75n);
  await untilOffTheList(rider.page);
  assert.match(await receipt.innerText(), /Final|No longer listed/);
});

test("a receipt whose tab was hidden before its answer does not say not sent of a final payment", async (t) => {
  const payer = named("bob");
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(payer);
  const first = await rider.open(fareLink);
  await cluster.console.setOperator({ running: false });
  await rider.press("Pay $2.75");
  await setHidden(first, true);
  await first.locator(".receipt").getByText("Not sent").waitFor();
  await cluster.console.setOperator({ running: true });
  const second = (rider.page = await rider.context.newPage());
  await second.goto("/");
  await eventually(async () => {
    const again = second.getByRole("button", { name: "Send again" });
    if (await again.count()) await again.click({ timeout: 1000 });
    assert.match(await second.innerText(".activity"), /Confirmed|Posted/);
  });
  const friend = new Wallet(cluster.network, named("erin"), memoryStore());
  for (let i = 0; i < 10; i++) assert.equal((await friend.pay(payer.key, 1n)).state, "confirmed");
  await cluster.mine(75n);
  await untilOffTheList(second);
  await second.close();
  await setHidden(first, false);
  await eventually(async () => assert.match(await first.innerText(".receipt"), /Final|No longer listed/));
});

test("a receipt says not sent, though the last poll before its tab was hidden said sending", async (t) => {
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(named("frank"));
  const page = await rider.open(fareLink);
  await cluster.console.setOperator({ running: false });
  t.after(() => cluster.console.setOperator({ running: true }));
  const hidden = page
    .locator("li", { hasText: "Sending" })
    .waitFor({ state: "attached" })
    .then(() => setHidden(page, true));
  await page.route(/\/Pay$/, (route) => hidden.then(() => route.fallback()));
  page.on(
    "request",
    (request) =>
      request.url().endsWith("/Pay") && void page.evaluate('document.dispatchEvent(new Event("visibilitychange"))'),
  );
  await rider.press("Pay $2.75");
  await page.locator(".receipt").getByText("Not sent").waitFor();
});

test("a receipt for base money does not go back to its first answer once the transfer is forgotten", async (t) => {
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(named("carol"));
  const page = await rider.open("/exit.html");
  await rider.press("Send base money");
  await page.getByLabel("Their address").fill(`#pay=${addressOf(named("metro").key)}&amount=4`);
  await rider.press("Continue");
  await page.route("**/Submit", (route) => route.abort());
  await rider.press("Send $4.00");
  const receipt = page.locator("dialog [role=status]");
  await receipt.getByText("No answer").waitFor();
  // As another tab does, once it is final and 32 later ones have ended.
  for (const name of Object.keys(await rider.stored())) {
    if (name.startsWith("kestrel.order.")) await rider.store(name, null);
  }
  await eventually(async () => assert.match(await receipt.innerText(), /No longer listed/));
});

/** A headless browser never hides a tab by itself. */
async function setHidden(page: Page, hidden: boolean): Promise<void> {
  await page.evaluate(`Object.defineProperty(document, "hidden", { value: ${hidden}, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"))`);
}

/** Waits until only the receipt names the payee. */
async function untilOffTheList(page: Page): Promise<void> {
  await eventually(async () => assert.equal(await page.locator("li", { hasText: "To Metro" }).count(), 0));
}
