// What the released pages stored in a browser opens whole. The test runs that very build, from the repository's history.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Route } from "playwright-core";
import { addressOf } from "../src/client";
import { shortAddress } from "../src/ui/format";
import { cash, failWith } from "./bills";
import { launch, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

let cluster: Cluster;
let browser: Browser;

before(async () => {
  browser = await launch();
  cluster = await Cluster.startReleased("kestrel");
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

test("the released pages' key, names, payments and transfers open, and each unpaid one is charged once when she sends it again", async () => {
  const dave = named("dave");
  const rider = await Visitor.at(browser, cluster.report.web, { permissions: ["local-network-access"] });
  const kept: Uint8Array[] = [];
  // That build retries by itself. So the routes outlast each page, and a page is left before it is closed.
  const pass = (route: Route) => route.continue();
  let [onPay, onSubmit] = [pass, pass];
  await rider.context.route("**/Submit", (route) => onSubmit(route));
  await rider.context.route("**/Pay", (route) => {
    kept.push(Buffer.from(route.request().postDataJSON().request, "base64"));
    return onPay(route);
  });
  async function pay(payee: string, amount: string, status: string, answer = pass) {
    await rider.page.goto("about:blank");
    onPay = answer;
    await rider.open(`/#pay=${addressOf(named(payee).key)}&amount=${amount}&name=${payee}`);
    await rider.press(`Pay $${amount}`);
    await rider.see(new RegExp(`To ${payee} · (${status})`));
  }
  async function sendBase(payee: string, status: string, answer: typeof pass) {
    onSubmit = answer;
    await rider.press("Send base money");
    await rider.page.getByLabel("Their address").fill(`#pay=${addressOf(named(payee).key)}&amount=7`);
    await rider.press("Continue");
    const submitted = rider.page.waitForRequest("**/Submit");
    await rider.press("Send $7.00");
    await rider.page.locator("dialog .badge", { hasText: status }).waitFor();
    await rider.press("Done");
    return Buffer.from((await submitted).postDataJSON().transactions[0], "base64");
  }

  await rider.restore(dave);
  await pay("metro", "1.00", "Confirmed|Posted");
  await pay("ferry", "2.00", "Sending", (route) => route.abort());
  const inDoubt = Buffer.from(kept.at(-1)!).toString("base64");
  await pay("kiosk", "4.00", "Declined", (route) =>
    route.request().postDataJSON().request === inDoubt ? route.abort() : failWith(route, "expired"),
  );
  await rider.sees("Repeat it from this browser and no other"); // which only that build says
  await rider.press("Done");
  const declined = await sendBase("bob", "Declined", (route) => failWith(route, "insufficient_funds"));
  await sendBase("carol", "Sending", (route) => route.abort());
  await rider.page.goto("about:blank");
  cluster = await cluster.upgrade();
  [onPay, onSubmit] = [pass, pass];
  await cluster.mineDuring(cluster.kestrel("appoint --upgrade"));

  await rider.open("/");
  const rows = async () => (await rider.page.locator(".activity li").allInnerTexts()).join();
  for (const row of [/To metro\s+−\$1.00\s+Final/, /To ferry\s+−\$2.00\s+No answer/, /To kiosk\s+−\$4.00\s+Declined/]) {
    await eventually(async () => assert.match(await rows(), row));
  }
  await rider.polled();
  await rider.seeAmount("Spendable", "$99.00");
  await rider.seeAmount("Base", "$1,000.00");
  const remedy = (text: string, button: string) =>
    rider.page.locator(".activity li, div.small", { hasText: text }).getByRole("button", { name: button }).click();
  // No gateway takes a plain nonce any more.
  for (const [row, button] of [
    ["To ferry", "Send again"],
    ["To kiosk", "Try again"],
  ] as const) {
    await remedy(row, button);
    await rider.page.locator(".activity li", { hasText: row }).getByText("An earlier version of this page").waitFor();
    await remedy(row, "Send without the operator");
  }
  await remedy(`$7.00 to ${shortAddress(named("carol").key)}`, "Send again");
  await cluster.mineUntil(async () => assert.equal(await rider.amountOrDash("Spendable"), "$93.00"));
  await rider.seeAmount("Base", "$993.00");
  await pay("kiosk", "8.00", "Confirmed|Posted"); // she saw the forced one's answer, so it does not stop this
  await rider.check("released-storage");

  await cluster.mineUntil(async () => assert.equal(await rider.amountOrDash("Final"), "$85.00"));
  await cash(cluster, kept);
  await assert.rejects(cluster.network.submit(declined), { code: "nonce_used" });
  await cluster.mineUntil(async () => assert.doesNotMatch(await rows(), /Queued|Processed|Posted|Confirmed|Declined/));
  await rider.seeAmount("Spendable", "$85.00");
  await rider.seeAmount("Base", "$993.00");
});
