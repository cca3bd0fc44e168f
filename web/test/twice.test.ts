// A rider who leaves before an answer is shown that payment before she makes another.

import { create, toBinary } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Route } from "playwright-core";
import { addressOf, type Services, type Signer } from "../src/client";
import { FailureSchema } from "../src/client/gen/kestrel/v1/common_pb";
import { launch, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

const metro = named("metro").key;
const fareLink = `#pay=${addressOf(metro)}&amount=2.75&name=Metro`;

let cluster: Cluster;
let browser: Browser;
let honest: Services;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--fee=0.01", "--opening-fee=1", "--gap-bond=1");
  honest = cluster.network.services;
  await cluster.mine(45n);
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const confirmed = async ({ key }: Signer) =>
  (await eventually(() => honest.gateway.getConfirmedAccount({ key }))).balance;

test("what she gave up on is shown before she pays again, or is never signed", async (t) => {
  const bob = named("bob");
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(bob);
  t.after(() => rider.context.close());

  /** Has the call that pays a payee take effect, and closes the tab before its answer. It may also be resending others. */
  async function leaveDuring(call: string, button: string, payee: string): Promise<void> {
    const paysPayee = (route: Route) => {
      const { request, transactions } = route.request().postDataJSON();
      return Buffer.from(request ?? transactions[0], "base64").includes(Buffer.from(named(payee).key, "hex"));
    };
    const arrived = new Promise((resolve) =>
      rider.page.route(call, (route) => (paysPayee(route) ? resolve(route.fetch()) : route.fallback())),
    );
    await rider.press(button);
    await arrived;
    await rider.page.close();
  }

  await t.test("though it has become final meanwhile, and she may then send another", async () => {
    const before = await confirmed(bob);
    await rider.open(`/${fareLink}`);
    await leaveDuring("**/Pay", "Pay $2.75", "metro");
    await cluster.mine(70n);
    await rider.open(`/${fareLink}`);
    await rider.see("You already sent $2.75");
    await rider.see("To Metro · Final");
    await rider.check("pay-unanswered");
    await rider.press("This is another purchase");
    await rider.press("Pay $2.75");
    await rider.see(/To Metro · (Confirmed|Posted)/);
    await rider.press("Done");
    assert.equal(before - (await confirmed(bob)), 5_50n);
    await rider.open(`/${fareLink}`);
    await rider.see("Pay $2.75"); // she has seen both answers
  });

  await t.test("though she types another amount", async () => {
    const link = `/#pay=${addressOf(named("kiosk").key)}`;
    await (await rider.open(link)).getByLabel("Amount").fill("3");
    await leaveDuring("**/Pay", "Pay $3.00", "kiosk");
    await (await rider.open(link)).getByLabel("Amount").fill("3.50");
    await rider.press("Pay $3.50");
    await rider.see("You already sent $3.00");
  });

  await t.test("though it is base money", async () => {
    const ask = async () => {
      await rider.open("/");
      await rider.press("Send base money");
      await rider.page.getByLabel("Their address").fill(`#pay=${addressOf(metro)}&amount=4`);
      await rider.press("Continue");
    };
    await ask();
    await leaveDuring("**/Submit", "Send $4.00", "metro");
    await ask();
    await rider.see("You already sent $4.00");
  });

  await t.test("though it was not sent at first, and she gave up on sending it again", async () => {
    const link = `/#pay=${addressOf(named("dave").key)}&amount=1.50`;
    const page = await rider.open(link);
    const failure = toBinary(FailureSchema, create(FailureSchema, { code: "busy" }));
    const details = [{ type: FailureSchema.typeName, value: Buffer.from(failure).toString("base64") }];
    await page.route("**/Pay", (route) => route.fulfill({ status: 503, json: { code: "unavailable", details } }));
    await rider.press("Pay $1.50");
    await page.locator(".receipt").getByRole("button", { name: "Send again" }).waitFor();
    await leaveDuring("**/Pay", "Send again", "dave");
    assert.match(await (await rider.open(link)).innerText("dialog"), /You already sent \$1.50/);
  });

  await t.test("though the second form was open first, and its tab comes back with no word of the focus", async () => {
    const link = `/#pay=${addressOf(named("erin").key)}&amount=1.75`;
    const first = await rider.open(link);
    await rider.see("Pay $1.75");
    rider.page = await rider.context.newPage();
    await rider.page.goto(link);
    await leaveDuring("**/Pay", "Pay $1.75", "erin");
    rider.page = first;
    await rider.hasStored("unanswered", /"175"},"pressedMs/);
    await first.evaluate('document.dispatchEvent(new Event("visibilitychange"))');
    await rider.press("Pay $1.75");
    assert.match(await first.getByRole("dialog").locator(".receipt, [role=alert]").innerText(), /You already sent/);
  });

  await t.test("though its tab is still open behind the next", async () => {
    const before = await confirmed(bob);
    const link = `/#pay=${addressOf(named("ferry").key)}&amount=1.25`;
    const first = await rider.open(link);
    // Another tab has the turn to sign, so this one waits. The lock's own timeout must not end that.
    await first.evaluate(`{
      const request = navigator.locks.request.bind(navigator.locks);
      const turn = new Promise((resolve) => (window.giveTurn = resolve));
      navigator.locks.request = (name, _, hold) => turn.then(() => request(name, hold));
    }`);
    await rider.press("Pay $1.25");
    await rider.see("One moment…");
    rider.page = await rider.context.newPage();
    await rider.page.goto(link);
    await rider.press("Pay $1.25");
    await rider.see(/· (Confirmed|Posted)/);
    await first.evaluate("giveTurn()");
    await first.getByRole("dialog").locator(".receipt, [role=alert]").waitFor();
    assert.equal(before - (await confirmed(bob)), 1_25n);
  });
});

test("an answer to Send again is shown though no base node answers", async (t) => {
  const payer = named("carol");
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(payer);
  await rider.open(`/${fareLink}`);
  await rider.see(/You have .* to spend/);
  const down = toBinary(FailureSchema, create(FailureSchema, { code: "unavailable" }));
  const details = [{ type: FailureSchema.typeName, value: Buffer.from(down).toString("base64") }];
  await rider.page.route("**/Pay", (route) => route.fulfill({ status: 503, json: { code: "unavailable", details } }));
  await rider.press("Pay $2.75");
  await rider.see("To Metro · Not sent");
  await rider.page.unroute("**/Pay");
  await rider.page.route(/BaseService/, () => {});
  await rider.page.waitForRequest(/BaseService/);
  await rider.page.getByRole("dialog").getByRole("button", { name: "Send again" }).click();
  await rider.see("To Metro · Confirmed");
});
