// A phone with no signal opens the example gate, whose payee is no agency and takes bare tickets.

import { create } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test, type TestContext } from "node:test";
import { promisify } from "node:util";
import type { Browser } from "playwright-core";
import { addressOf, memoryStore, Network, Wallet } from "../src/client";
import { GetConfirmationResponseSchema } from "../src/client/gen/kestrel/v1/gateway_pb";
import { launch, scan, Visitor } from "./browser";
import { Cluster, eventually, named, repository } from "./harness";

const ferry = addressOf(named("ferry").key);
const fareLink = `/#pay=${ferry}&amount=2.75&name=Ferry`;

let cluster: Cluster;
let browser: Browser;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start();
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** Runs examples/gate, and returns a function that shows it a ticket. */
async function startGate(t: TestContext): Promise<(ticket: string) => Promise<string>> {
  const folder = mkdtempSync(join(tmpdir(), "kestrel-gate-"));
  const env = { ...process.env, CGO_ENABLED: "0" };
  await promisify(execFile)("go", ["build", "-o", folder, "./examples/gate"], { cwd: repository, env });
  const flags = ["-gateways", cluster.report.gateways.join(), "-vendor", ferry, "-timeout", "1m"];
  const gate = spawn(join(folder, "gate"), flags, { stdio: ["pipe", "pipe", "inherit"] });
  t.after(() => (gate.kill(), rmSync(folder, { recursive: true })));
  const answers = createInterface(gate.stdout)[Symbol.asyncIterator]();
  return async (ticket) => {
    gate.stdin.write(`${ticket}\n`);
    return (await answers.next()).value;
  };
}

test("a ticket that the page signed with its network off opens the example gate once, and becomes final", async (t) => {
  const show = await startGate(t);
  const rider = await Visitor.at(browser, cluster.report.web, { serviceWorkers: "allow" });
  await rider.create();
  await rider.see("This wallet opens with no signal");
  await rider.open(fareLink);
  await rider.press("Show a ticket at a gate");
  await rider.see("this phone has not seen a top-up");
  await rider.press("Close");
  await rider.press("Top up");
  await rider.press("Get some test money");
  await rider.see("You have $100.00 in your base account");
  await rider.page.getByLabel("Amount").fill("10");
  await rider.press("Top up $10.00");
  await rider.see("$10.00 more is on its way");
  await rider.hasStored("terms", /"opening"/);

  // She loses her signal before her account opens, and that closes every order of the heights that she has heard.
  await rider.context.setOffline(true);
  const answered: string[] = [];
  await rider.open("about:blank");
  rider.context.on("response", (response) => response.fromServiceWorker() || answered.push(response.url()));
  await cluster.mineUntil(async () => assert.equal((await cluster.network.tip()).processed, 1n));

  await rider.open(fareLink);
  await rider.press("Show a ticket at a gate");
  const first = await scan(rider, "Your ticket");
  assert.equal(await rider.page.textContent(".ticket code"), first);
  await rider.check("ticket");
  await rider.open("/");
  await rider.press("Show ticket");
  assert.equal(await rider.page.textContent(".ticket code"), first);
  assert.equal(await show(first), "open");
  assert.equal(await show(first), "shut: that payment has been used");

  await rider.open(fareLink);
  await rider.press("Show a ticket at a gate");
  const second = await scan(rider, "Your ticket");
  assert.deepEqual(answered, []);

  // With a signal again the page must not send the second itself, or it would open no gate.
  await rider.context.setOffline(false);
  await rider.seeAmount("Posted", "$7.25");
  assert.equal(await show(second), "open");
  await cluster.mineUntil(() => rider.sees("To Ferry · Final"));
  await rider.seeAmount("Final", "$4.50");
  const fares = rider.page.locator(".activity li", { hasText: "−$2.75" }).locator(".badge");
  await eventually(async () => assert.deepEqual(await fares.allTextContents(), ["Final", "Final"]));
});

test("a false confirmation that is then denied does not have the wallet send a ticket", async () => {
  const { services } = cluster.network;
  const [alice, store] = [named("alice"), memoryStore()];
  const wallet = new Wallet(cluster.network, alice, store);
  const stateIn = (wallet: Wallet) =>
    eventually(async () => (await wallet.tend(await cluster.network.tip()))[0]?.state);
  await stateIn(wallet);
  await wallet.ticket(named("ferry").key, 2_75n);
  const getConfirmation = async () => create(GetConfirmationResponseSchema);
  const lying = await Network.open({ ...services, gateway: { ...services.gateway, getConfirmation } });
  assert.equal(await stateIn(new Wallet(lying, alice, store)), "confirmed");
  await eventually(async () => assert.equal(await stateIn(wallet), "ticket"));
});
