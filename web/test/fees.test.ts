// The wallet page on a chain that charges fees.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { memoryStore, newWords, Seed, Signer, Wallet } from "../src/client";
import { lifetime, signRequest } from "../src/client/transactions";
import { explain } from "../src/ui/words";
import { launch, Visitor } from "./browser";
import { Cluster, named } from "./harness";

let cluster: Cluster;
let browser: Browser;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--fee=0.01", "--opening-fee=1");
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

test("a top-up shows its fee first, and costs just that", async () => {
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.create();
  await rider.press("Top up");
  await rider.press("Get some test money");
  await rider.see("You have $100.00 in your base account");
  await rider.sees("The fee is $1.01, of which $1.00 opens your account");
  await rider.page.getByLabel("Amount").fill("99");
  await rider.press("Top up $99.00");
  await rider.see("With the fee that comes to $100.01");
  await rider.page.getByLabel("Amount").fill("40");
  await rider.see("With the fee, this takes $41.01 of it");
  await rider.check("top-up-with-fee");
  await rider.press("Top up $40.00");
  await rider.press("Done");
  await rider.seeAmount("Base", "$58.99");

  await rider.press("Top up");
  await rider.see("The fee is $0.01.");
  await rider.page.getByLabel("Amount").fill("58.98");
  await rider.press("Top up $58.98");
  await rider.press("Done");
  await rider.seeAmount("Base", "$0.00");
});

test("a burn to another key of less than the opening fee is refused, in plain words", async () => {
  const { params, services } = cluster.network;
  const nonce = cluster.network.drawOrder(await cluster.network.tip());
  const burn = { kind: "burn", to: new Signer().key, amount: 99n, nonce, expiry: lifetime } as const;
  const refusal = await services.gateway
    .pay({ request: signRequest(params.chain, named("bob"), burn), protocol: 5 })
    .then(() => "confirmed", explain);
  assert.match(refusal, /at least the fee for opening an account/);
});

test("the exit page says that the opening fee comes out of a withdrawal to a new key (N420)", async () => {
  const words = newWords();
  const phone = await (await Seed.fromWords(words)).phone(0);
  const payer = new Wallet(cluster.network, named("carol"), memoryStore());
  assert.equal((await payer.withdraw(5_00n, phone.key)).state, "confirmed");
  await cluster.mineUntil(async () => assert.equal((await cluster.network.burnsFor(phone.key, 0n)).burns.length, 1));
  const rider = await Visitor.at(browser, `http://${cluster.report.base[0]!.api}`);
  await rider.open("/");
  await rider.page.getByLabel("Or type your words").fill(words);
  await rider.press("Find my money");
  const fee = "the opening fee of $1.00 comes out of it";
  await rider.see(fee);
  await rider.press("Get my money out");
  await cluster.mineUntil(() => rider.sees("Your money is out"));
  await rider.see(fee);
  assert.equal((await cluster.network.baseAccount(phone.key)).balance, 4_00n);
});
