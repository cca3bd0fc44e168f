// One rider's life with the wallet page. Each test starts where the one before left off.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { addressOf, Seed, Signer } from "../src/client";
import { launch, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

const metro = addressOf(named("metro").key);
const payCall = "**/kestrel.v1.GatewayService/Pay";

let cluster: Cluster;
let browser: Browser;
let rider: Visitor;
let words: string;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--no-fallbacks");
  rider = await Visitor.at(browser, cluster.report.web);
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const rows = () => rider.page.locator(".activity li");
const row = (text: string) => rows().filter({ hasText: text });
const shows = async (text: string, status: RegExp) => assert.match(await row(text).innerText(), status);

async function send(action: string, amount: string): Promise<void> {
  await rider.press(action);
  await rider.page.getByLabel("Amount").fill(amount);
  await rider.press(`${action} $${amount}`);
}

async function payByLink(amount: string): Promise<void> {
  await rider.open(`/#pay=${metro}&amount=${amount}&name=Metro`);
  await rider.press(`Pay $${amount}`);
}

test("a top-up counts up to 64, and is not spendable before (P2)", async () => {
  await rider.open("/");
  await rider.see("Create my wallet");
  await rider.check("welcome");
  words = await rider.create();
  await rider.seeAmount("Spendable", "$0.00");
  await rider.check("wallet-empty");
  await rider.press("Top up");
  await rider.press("Get some test money");
  await rider.see("You have $100.00 in your base account");
  await rider.page.getByLabel("Amount").fill("40");
  await rider.check("top-up");
  await rider.press("Top up $40.00");
  await rider.press("Done");
  await rider.see("$40.00 more is on its way");

  const entry = (await cluster.network.find((await rows().getAttribute("data-id"))!))!;
  await cluster.mineTo(entry + 30n);
  await eventually(() => shows("+$40.00", /Arriving\s+[3-6]\d of 64/));
  await rider.check("wallet-arriving");
  await cluster.mineTo(entry + 58n);
  await eventually(async () => assert.equal(await rider.amount("Spendable"), "$40.00"));
  assert((await cluster.height()) >= entry + 64n, "it was shown as spendable too early");
  await rider.seeAmount("Base", "$60.00");
});

test("a deposit that a reorg takes is put back, and is shown as reverted until it is", async () => {
  await send("Top up", "15.00");
  await rider.press("Done");
  await eventually(() => shows("+$15.00", /Arriving/));
  await rider.context.route("**/Submit", (route) => route.abort());
  await cluster.console.reorg({ depth: 40n, drop: true });
  await eventually(() => shows("+$15.00", /Reverted/));
  await rider.seeAmount("Base", "$60.00");
  await rider.check("wallet-reverted");

  await rider.page.reload(); // a tab that is closed lets go of a call that is about to be aborted
  await cluster.mine(70n);
  await eventually(() => shows("+$40.00", /Final/));
  await shows("+$15.00", /Reverted/);
  assert.equal(await rider.amount("Spendable"), "$40.00");
  await rider.context.unrouteAll({ behavior: "ignoreErrors" });
  await cluster.mineUntil(async () => assert.equal(await rider.amount("Spendable"), "$55.00"));
});

test("a payment from a link is confirmed, posted and final, by keyboard alone", async () => {
  const page = await rider.open(`/#pay=${metro}&amount=2.75&name=Metro`);
  await rider.see("You have $55.00 to spend");
  await rider.check("pay");
  await page.keyboard.press("Enter"); // as if it were still held down from the page before
  await rider.sees("Pay $2.75");
  for (const key of ["Tab", "Tab", "Enter", "Enter"]) await page.keyboard.press(key); // with a nervous second press
  await rider.see(/To Metro · (Confirmed|Posted)/);
  await rider.check("paid");
  await page.keyboard.press("Escape");
  await rider.seeAmount("Spendable", "$52.25");
  await eventually(() => shows("−$2.75", /Posted\s+\d+ of 64/));
  await cluster.mineUntil(() => shows("−$2.75", /Final(?! )/));
  await rider.seeAmount("Final", "$52.25");
  await page.reload();
  await rider.seeAmount("Spendable", "$52.25");
  assert.equal(await page.getByRole("dialog").count(), 0, "a reload asked for the payment again");
});

test("a payment whose answers are lost is made once, though the page is closed", async () => {
  await rider.context.route(payCall, (route) =>
    route
      .fetch()
      .finally(() => route.abort())
      .then(
        () => {},
        () => {},
      ),
  );
  await payByLink("1.10");
  await rider.see(/To Metro · (No answer|Confirmed|Posted)/);
  await rider.open("/");
  await rider.context.unroute(payCall);
  await eventually(() => shows("−$1.10", /Posted/));
  await rider.seeAmount("Spendable", "$51.15");
});

test("what cannot be paid is said in plain words", async () => {
  await rider.open(`/#pay=${metro}&amount=900`);
  await rider.see("You have $51.15 to spend");
  await rider.press("Pay $900.00");
  await rider.see("You have only $51.15");
  await rider.open(`/#pay=${addressOf(new Signer().key)}&amount=3`);
  await rider.press("Pay $3.00");
  await rider.see("That account is not open yet");
  await rider.check("declined");
  await rider.open("/#pay=nonsense");
  await rider.page.getByLabel("Payment link or address").fill("nonsense");
  await rider.press("Continue");
  await rider.see("That is not a Kestrel payment link");
  await rider.check("pay-paste");
  await rider.open("/");
  await rider.press("Dismiss");
  await row("−$3.00").waitFor({ state: "detached" });
});

test("a withdrawal is claimed once it is final", async () => {
  await send("Withdraw", "10.00");
  await rider.press("Done");
  await rider.seeAmount("Spendable", "$41.15");
  assert.equal(await rider.amount("Base"), "$45.00");
  await cluster.mineUntil(() => shows("−$10.00", /Paid out/));
  await rider.seeAmount("Base", "$55.00");
});

test("a backup restores the wallet in another browser, and on the command line", async () => {
  const address = addressOf((await (await Seed.fromWords(words)).phone(0)).key);
  assert.equal((await cluster.kestrel("key restore rider --phone 0", words)).key, address);

  const other = await Visitor.at(browser, cluster.report.web);
  await other.restore(named("alice"));
  await other.press("Restore");
  await other.page.getByLabel("Type your words").fill("not a key");
  await other.press("Continue");
  await other.see("A backup has 12 words");
  await other.page.getByLabel("Type your words").clear();
  const file = { name: "words.txt", mimeType: "text/plain", buffer: Buffer.from(words) };
  await other.page.getByLabel("Or choose your backup file").setInputFiles(file);
  await other.press("Continue");
  await other.page.getByLabel("It is this phone").check();
  await other.press("Restore");
  await other.see("First make sure that you have the backup");
  await other.check("restore");
  await other.page.getByRole("checkbox").check();
  await other.press("Restore");
  await other.seeAmount("Spendable", "$41.15");
  await other.see("Paid out");
  await other.press("Receive");
  await other.see(address);
  await other.check("receive");
  await other.context.close();

  await payByLink("2.50");
  await rider.press("Done");
  await eventually(() => shows("−$2.50", /Posted/));
  await rider.check("wallet");
});

test("a false balance is not shown, and a silent network is said to be", async () => {
  const accountCall = "**/kestrel.v1.FollowerService/GetAccount";
  await rider.context.route(accountCall, async (route) => {
    const json = await (await route.fetch()).json();
    await route.fulfill({ json: { ...json, final: { ...json.final, balance: "99999" } } });
  });
  await rider.open("/");
  await rider.see("the base chain does not back up");
  await rider.sees("Says a base node");
  assert.match(await rider.amountOrDash("Final"), /^\$(41.15|38.65)$/); // before or after the latest fare
  await rider.check("wallet-lied-to");
  await rider.context.unrouteAll({ behavior: "ignoreErrors" });

  await rider.context.route("**/kestrel.v1.*/*", (route) => route.abort());
  await rider.open("/");
  await rider.see("The network is not answering");
  await rider.check("connecting");
  await rider.context.unrouteAll();
  await rider.seeAmount("Spendable", "$38.65");
});

test("with the operator killed, a payment goes through the base chain (P3)", async () => {
  await cluster.console.setOperator({ running: false });
  await payByLink("4.00");
  await rider.see(/To Metro · (Not sent|No answer)/);
  await rider.check("unsent");
  await rider.page.getByRole("dialog").getByRole("button", { name: "Send without the operator" }).click();
  await rider.see("To Metro · Queued");
  await rider.press("Done");
  await rider.see("The operator is not answering");
  await rider.check("wallet-operator-away");
  const id = (await row("−$4.00").getAttribute("data-id"))!;
  await cluster.mineTo((await cluster.network.find(id))! + cluster.network.params.overdueAfter);
  await rider.seeAmount("Spendable", "$34.65");
  const [receipt] = (await eventually(() => cluster.network.services.follower.getStatus({ ids: [id] }))).receipts;
  assert.equal(receipt!.poster, "fallback");
});
