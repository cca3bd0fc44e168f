// What the pages say of where her money is, after a restore, a move, an exit or an outage.

import assert from "node:assert/strict";
import { test } from "node:test";
import { deepestReorg, memoryStore, newWords, Seed, Wallet } from "../src/client";
import { money } from "../src/ui/format";
import { Visitor } from "./browser";
import { atBaseNode, browser, cluster } from "./exits";
import { eventually, named } from "./harness";
import { knownBug } from "./knownbug";

/** New words, whose first phone has money in its base account, or else a top-up of $30 in the queue. */
async function wordsWith(funds: "base" | "top-up"): Promise<string> {
  const words = newWords();
  const { key } = await (await Seed.fromWords(words)).phone(0);
  if (funds === "base") await cluster.console.faucet({ key });
  else await new Wallet(cluster.network, named("frank"), memoryStore()).topUp(30_00n, key);
  await eventually(async () => {
    const { opened, exists } = await cluster.network.baseAccount(key);
    assert(opened || exists, "the chain has not seen the phone");
  });
  return words;
}

async function listPhones(words: string): Promise<Visitor> {
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.open("/");
  await rider.press("Restore from a backup");
  await rider.page.getByLabel("Type your words").fill(words);
  await rider.press("Continue");
  await rider.see("These phones have used your backup");
  return rider;
}

test("a restore lists a phone that has only a top-up under way", async () => {
  const rider = await listPhones(await wordsWith("top-up"));
  assert.equal(await rider.page.locator("fieldset.phone").count(), 1);
});

test("a restore shows a top-up that is under way", knownBug("V2"), async () => {
  const rider = await listPhones(await wordsWith("top-up"));
  assert.match(await rider.page.innerText("fieldset.phone"), /\$30\.00/);
});

test("an exit outlasts a reorg once the page says that it can be closed", knownBug("V8"), async () => {
  const bob = named("bob");
  await cluster.mineTo(deepestReorg + 1n);
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(bob);
  await rider.open("/exit.html");
  await rider.press("Get my money out");
  await cluster.mineUntil(() => rider.sees("Your place is kept"));
  await rider.context.close();
  await cluster.console.reorg({ depth: deepestReorg, drop: true });
  const { exitHeight } = await eventually(() => cluster.network.exitStatus(bob.key));
  assert(exitHeight > 0n, "her place was not kept");
});

test("a base node's exit page takes her words after a wrong file", knownBug("V9"), async () => {
  const words = await wordsWith("base");
  const rider = await atBaseNode();
  const page = await rider.open("/");
  const file = { name: "other.html", mimeType: "text/html", buffer: Buffer.from("<p>Something else</p>") };
  await page.getByLabel("Choose your backup file").setInputFiles(file);
  await page.getByLabel("Or type your words").fill(words);
  await rider.press("Find my money");
  await rider.see(/This backup has|not a Kestrel backup/);
  await rider.sees("This backup has");
});

// It comes last, since it leaves no operator.
test("what she has spent is not ready to spend again when the operator dies", knownBug("V6"), async () => {
  const alice = named("alice");
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(alice);
  await new Wallet(cluster.network, alice, memoryStore()).withdraw(5_00n);
  const { balance } = await cluster.network.services.gateway.getConfirmedAccount({ key: alice.key });
  await rider.seeAmount("Spendable", money(balance));
  await cluster.console.setOperator({ running: false, followers: true });
  await eventually(async () => assert.notEqual(await rider.amount("Confirmed"), money(balance)));
  await eventually(async () => assert.notEqual(await rider.amount("Posted"), money(balance)));
  assert.equal(await rider.amount("Spendable"), money(balance));
});
