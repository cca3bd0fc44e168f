// Riders whose operator is gone for good: every process killed, every disk erased, and the pages' site with them.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, mock, test } from "node:test";
import { pathToFileURL } from "node:url";
import type { Browser } from "playwright-core";
import {
  addressOf,
  deepestReorg,
  finalityDepth,
  type Key,
  memoryStore,
  newWords,
  Seed,
  Signer,
  Wallet,
} from "../src/client";
import { dialBaseNodes, parseNodeUrl } from "../src/client/basenodes";
import { launch, Visitor } from "./browser";
import { Cluster, eventually } from "./harness";

const scratch = mkdtempSync(join(tmpdir(), "kestrel-orphaned-"));
const profile = join(scratch, "profile");
const backupPath = join(scratch, "kestrel-backup.html");
/** What a first top-up costs. */
const fees = 1_01n;

let cluster: Cluster;
let browser: Browser;
/** A follower's own address, and not that of `kestrel up`, which outlives the operator. */
let site: string;

/** Ann has the wallet installed, Bea has only her backup file, and Cat only her words. */
let ann: Visitor;
let annKey: Key;
let bea: Visitor;
let beaKeys: Key[];
let cat: Visitor;
const catWords = newWords();
let catKey: Key;

const baseBalance = async (key: Key) => (await eventually(() => cluster.network.baseAccount(key))).balance;
const phoneOf = async (words: string, number: number) => (await Seed.fromWords(words)).phone(number);

async function topUpInPage(rider: Visitor, key: Key, amount: string): Promise<void> {
  await cluster.console.faucet({ key });
  await rider.seeAmount("Base", "$100.00");
  await rider.press("Top up");
  await rider.see("You have $100.00 in your base account");
  await rider.page.getByLabel("Amount").fill(amount);
  await rider.press(`Top up $${amount}`);
  await rider.press("Done");
  await rider.see(`$${amount} more is on its way`);
}

async function topUp(signer: Signer, amount: bigint): Promise<Key> {
  await cluster.console.faucet({ key: signer.key });
  const wallet = new Wallet(cluster.network, signer, memoryStore());
  await eventually(() => wallet.topUp(amount)); // it throws only if it has signed nothing
  await eventually(async () => assert((await cluster.network.baseAccount(signer.key)).opened, "not yet opened"));
  return signer.key;
}

async function nameBaseNode(rider: Visitor, address: string): Promise<void> {
  await rider.page.getByLabel("Addresses, one on each line").fill(address);
  await rider.press("Use these");
}

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--fee=0.01", "--opening-fee=1");
  site = `http://${cluster.report.followers[0]}`;

  ann = await Visitor.withProfile(profile, site);
  annKey = (await phoneOf(await ann.create(), 0)).key;
  await topUpInPage(ann, annKey, "40.00");
  await ann.see("This wallet opens with no signal");

  const lostPhone = await Visitor.at(browser, site);
  const file = await lostPhone.createWithFile();
  writeFileSync(backupPath, file);
  const { words } = JSON.parse(/id="kestrel-backup">(.*?)</.exec(file)![1]!);
  const first = (await phoneOf(words, 0)).key;
  await topUpInPage(lostPhone, first, "30.00");
  await lostPhone.context.close();
  beaKeys = [first, await topUp(await phoneOf(words, 17), 5_00n)];

  catKey = await topUp(await phoneOf(catWords, 0), 7_00n);
  await cluster.mine(finalityDepth + deepestReorg);
  await cluster.mineUntil(async () => assert.equal((await cluster.network.rollupAccount(catKey)).balance, 7_00n));
  await ann.seeAmount("Spendable", "$40.00");
});

after(async () => {
  await Promise.all([ann?.context.close(), browser?.close(), cluster?.stop()]);
  rmSync(scratch, { recursive: true, force: true, maxRetries: 5 });
});

test("the browser finds the wallet fit to install", async () => {
  const devtools = await ann.context.newCDPSession(ann.page);
  const { errors, data } = await devtools.send("Page.getAppManifest");
  assert.deepEqual(errors, []);
  assert.equal(JSON.parse(data!).display, "standalone");
  assert.deepEqual((await devtools.send("Page.getInstallabilityErrors")).installabilityErrors, []);
});

test("with the operator destroyed and the browser restarted, the wallet starts, even with no network", async () => {
  await ann.context.close();
  await cluster.destroyOperator();
  await assert.rejects(fetch(site));

  ann = await Visitor.withProfile(profile, site);
  await ann.context.setOffline(true);
  await ann.open("/");
  await ann.see("Ready to spend");
  await ann.press("Receive");
  await ann.see(addressOf(annKey));
  await ann.context.setOffline(false);
  await ann.open("/explorer.html"); // which is gone, and leads back to the wallet
  await ann.seeAmount("Base", "$58.99");
  await ann.check("orphaned-wallet");

  await ann.page.getByRole("link", { name: "Get money out" }).click();
  await ann.see("$40.00");
  await ann.press("Get my money out");
});

test("a backup file finds all its phones at a base node that she names, and refuses one of another chain", async () => {
  bea = await Visitor.at(browser, site, { ignoreHTTPSErrors: true }); // as if the node had a public certificate
  // The base nodes have all moved since the file was saved.
  for (const { api } of cluster.report.base) await bea.context.route(`http://${api}/**`, (route) => route.abort());
  const { params } = await cluster.network.services.base.getChain({});
  params[0]! ^= 1;
  const foreignCalls = new Set<string>();
  await bea.context.route("https://foreign.example/**", (route) => {
    foreignCalls.add(route.request().url().split("/").at(-1)!);
    const json = { chain: cluster.network.params.chain, params: Buffer.from(params).toString("base64") };
    return route.fulfill({ json, headers: { "Access-Control-Allow-Origin": "*" } });
  });

  await bea.open(pathToFileURL(backupPath).href);
  await bea.see("If you know another base node’s address");
  await bea.press("Change base nodes");
  await nameBaseNode(bea, "foreign.example");
  await bea.see("https://foreign.example serves another chain");
  await bea.check("backup-wrong-chain");
  assert.deepEqual([...foreignCalls], ["GetChain"]);

  await nameBaseNode(bea, `https://${cluster.report.base[1]!.api}`);
  await bea.see("This backup has 2 phones");
  await bea.see("$35.00");
  await bea.check("backup-found");
  await bea.press("Get my money out");
});

test("a base node serves an exit page, which takes the file or the words", async () => {
  cat = await Visitor.at(browser, `http://${cluster.report.base[2]!.api}`);
  await cat.open("/");
  await cat.see("Or type your words");
  await cat.check("base-exit-page");
  await cat.page.getByLabel("Choose your backup file").setInputFiles(backupPath);
  await cat.press("Find my money");
  await cat.see("This backup has 2 phones");

  await cat.open("/exit");
  await cat.page.getByLabel("Or type your words").fill(newWords());
  await cat.press("Find my money");
  await cat.see("These words have never held money");
  await cat.press("Start again");
  await cat.page.getByLabel("Or type your words").fill(catWords);
  await cat.press("Find my money");
  await cat.see("$7.00");
  await cat.press("Get my money out");
});

test("all their money comes out (P5)", async () => {
  const keys = [annKey, ...beaKeys, catKey];
  for (const key of keys) {
    await eventually(async () => assert((await cluster.network.exitStatus(key)).exitHeight > 0n, "no exit is queued"));
  }
  await cluster.mine(cluster.network.params.deadline + finalityDepth);
  for (const rider of [ann, bea, cat]) await cluster.mineUntil(() => rider.sees("Your money is out"));
  for (const key of keys) {
    assert.equal(await baseBalance(key), 100_00n - fees);
    assert.equal((await eventually(() => cluster.network.rollupAccount(key))).balance, 0n);
  }
  await ann.sees("$40.00");
  await bea.sees("$35.00");
  await bea.check("backup-done");
  const stored = JSON.stringify(await bea.stored());
  assert(!stored.includes((await bea.page.locator(".secret").textContent())!), "the page has stored the words");
});

test("an emptied wallet with no follower does not say that nothing has happened", async () => {
  // The first visit lists her top-up as it leaves the outbox. After that it has only what the phone last saw.
  const activity = await eventually(async () => {
    const card = (await ann.open("/")).getByRole("region", { name: "Activity" });
    await card.getByText(/Nothing yet|No payments|history cannot/).waitFor();
    const text = await card.innerText();
    assert.doesNotMatch(Object.keys(await ann.stored()).join(), /kestrel\.order\./);
    return text;
  });
  await ann.seeAmount("Final", "$0.00");
  assert.match(activity, /history cannot be read just now/);
  assert.doesNotMatch(activity, /Nothing yet|Ready to spend|Final in/);
});

test("base money is sent on from the wallet, once, through a lost answer and a reorg", async () => {
  const shop = new Signer().key;
  await ann.open("/");
  await ann.press("Send base money");
  await ann.page.getByLabel("Their address or payment link").fill(addressOf(shop));
  await ann.press("Continue");
  await ann.see("The fee is $1.01");
  await ann.page.getByLabel("Amount").fill("20");
  await ann.check("send-base");
  // The transfer arrives, and the page hears nothing of it.
  await ann.page.evaluate(`{
    const realFetch = fetch;
    window.fetch = async (url, options) => {
      const response = await realFetch(url, options);
      if (/Submit|FindRequest/.test(url)) throw new TypeError("lost");
      return response;
    };
  }`);
  await ann.press("Send $20.00");
  await ann.see("It may have gone through");
  await eventually(async () => assert.equal(await baseBalance(shop), 20_00n));

  await ann.page.close();
  await cluster.console.reorg({ depth: deepestReorg, drop: true });
  assert.equal(await baseBalance(shop), 0n);
  await ann.open("/");
  const row = ann.page.locator(".line", { hasText: "$20.00 to" });
  await row.getByText("No answer").waitFor(); // it never heard that a block had it, so it sends nothing unasked
  await ann.press("Send again");
  await cluster.mineUntil(async () => assert.match(await row.innerText(), /Final/));
  assert.equal(await baseBalance(shop), 20_00n);
  await ann.seeAmount("Base", "$77.98");
  await ann.check("sent-base");
});

test("and from the backup file, to the last cent", async () => {
  await bea.press("Send base money");
  await bea.page.getByLabel("Their address or payment link").fill(addressOf(catKey));
  await bea.press("Continue");
  await bea.press("All of it: $98.98");
  await bea.press("Send $98.98");
  await eventually(async () => assert.equal(await baseBalance(catKey), 98_99n + 98_98n));
  assert.equal(await baseBalance(beaKeys[1]!), 0n);
});

test("calls pass over a dead base node, and go to none of another chain", async () => {
  const { chain } = cluster.network.params;
  const live = `http://${cluster.report.base[0]!.api}`;
  // Every try starts afresh at a dead node, so only failing over can make one succeed.
  const random = mock.method(Math, "random", () => 0);
  const answer = await eventually(() => dialBaseNodes(chain, [site, live]).getChain({}));
  random.mock.restore();
  assert.equal(answer.chain, chain);

  const foreign = dialBaseNodes("00".repeat(32), [live]);
  await eventually(() => assert.rejects(foreign.getExit({ key: annKey }), { code: "wrong_chain" }));
  // A transaction that went nowhere has not been refused.
  await assert.rejects(foreign.submit({ transactions: [new Uint8Array()] }), { code: "unavailable" });
});

test("a typed address means HTTPS, unless it is loopback", () => {
  assert.equal(parseNodeUrl(" base.example.org:7400 "), "https://base.example.org:7400");
  assert.equal(parseNodeUrl("base.example.org:80"), "https://base.example.org:80");
  assert.equal(parseNodeUrl("https://base.example.org/exit"), "https://base.example.org");
  assert.equal(parseNodeUrl("127.0.0.1:7400"), "http://127.0.0.1:7400");
  assert.equal(parseNodeUrl("localhost.example.org"), "https://localhost.example.org");
  for (const bad of ["", "http://base.example.org", "javascript:alert(1)", "file:///etc", "a b"]) {
    assert.throws(() => parseNodeUrl(bad), /bad_node_address/, bad);
  }
});
