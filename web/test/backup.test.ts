// A restored phone has a key of its own, its backup finds it again, and it collects what the lost one withdrew.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import {
  addressOf,
  findPhones,
  memoryStore,
  Move,
  newWords,
  type Phone,
  Seed,
  sleep,
  unusedPhone,
  Wallet,
} from "../src/client";
import { launch, plugInPasskey, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

let cluster: Cluster;
let browser: Browser;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--fee=0.01", "--opening-fee=1", "--gap-bond=1");
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const numbers = async (seed: Seed) => (await findPhones(cluster.network, seed)).map(({ number }) => number);

/** The highest number that a phone which is restored now may draw. */
async function highestDraw(seed: Seed): Promise<number> {
  const phones = await findPhones(cluster.network, seed);
  return Math.max(...Array.from({ length: 2000 }, () => unusedPhone(phones)));
}

async function assertFound(seed: Seed, number: number): Promise<void> {
  await cluster.console.faucet({ key: (await seed.phone(number)).key });
  await cluster.mine(2n);
  const found = await numbers(seed);
  assert(found.includes(number), `phone ${number} holds 100.00, and the backup finds only [${found}]`);
}

test("two phones that are restored before either holds money share a key no more than 1 time in 20", async () => {
  const seed = await Seed.fromWords(newWords());
  await cluster.console.faucet({ key: (await seed.phone(0)).key });
  const phones = await findPhones(cluster.network, seed);
  assert.equal(new Set(Array.from({ length: 2000 }, () => unusedPhone(phones))).size, 20);
});

test("a phone whose key another has topped up says so, and takes another key (C12)", async (t) => {
  const words = newWords();
  const seed = await Seed.fromWords(words);
  await cluster.console.faucet({ key: (await seed.phone(0)).key });
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  const ownPhone = async () => seed.phone(JSON.parse((await rider.stored())["kestrel.key"]!).phone.number);
  async function giveWords(verb: string) {
    await rider.page.getByLabel("Type your words").fill(words);
    await rider.press("Continue");
    await rider.see("These phones have used your backup");
    await rider.unlocked();
    for (const radio of await rider.page.getByLabel("I still use it").all()) await radio.check();
    await Promise.all([rider.page.waitForEvent("load"), rider.press(verb)]);
    await rider.see("Ready to spend");
  }
  await rider.open("/");
  await rider.press("Restore from a backup");
  await giveWords("Restore");
  await rider.topUpWithTestMoney("5.00");
  assert.equal(await rider.page.getByText("Another device has topped up").count(), 0);

  const shared = await ownPhone();
  await new Wallet(cluster.network, shared, memoryStore()).topUp(10_00n);
  await rider.see("Another device has topped up");
  await rider.check("shared-key");
  await rider.press("Take another key");
  await giveWords("Move to a new key");
  assert.notEqual((await ownPhone()).key, shared.key);
});

test("a new phone is within reach of the search in a backup file that is already saved", async () => {
  const savedSearchGap = 20;
  const seed = await Seed.fromWords(newWords());
  await cluster.console.faucet({ key: (await seed.phone(0)).key });
  await eventually(async () => assert.deepEqual(await numbers(seed), [0]));
  assert((await highestDraw(seed)) <= savedSearchGap);
});

test("the backup finds a phone, though a reorg took the only money of the phone before it", async () => {
  const seed = await Seed.fromWords(newWords());
  await cluster.console.faucet({ key: (await seed.phone(0)).key });
  await cluster.mine(45n);
  await cluster.console.faucet({ key: (await seed.phone(12)).key });
  await eventually(async () => assert.deepEqual(await numbers(seed), [0, 12]));
  const third = await highestDraw(seed);
  await cluster.console.reorg({ depth: 10n, drop: true });
  await assertFound(seed, third);
});

test("the backup finds a phone, though the opening fee took the only money of the phone before it", async () => {
  const { network } = cluster;
  const seed = await Seed.fromWords(newWords());
  const [first, second] = await Promise.all([seed.phone(0), seed.phone(12)]);
  await new Wallet(network, named("frank"), memoryStore()).topUp(1_00n, first.key);
  await cluster.mineUntil(async () => assert.equal((await network.rollupAccount(first.key)).balance, 1_00n));
  const move = new Move(network, first, second.key, memoryStore());
  move.begin();
  await eventually(async () => {
    await move.step();
    assert.equal((await network.services.gateway.getConfirmedAccount({ key: first.key })).balance, 0n);
  });
  await cluster.mineUntil(async () => assert.deepEqual(await numbers(seed), [0, 12]));
  const third = await highestDraw(seed);

  // The third phone moves the second one's money, which collects the burn. It opens an account that holds nothing.
  const next = new Move(network, second, (await seed.phone(third)).key, memoryStore());
  next.begin();
  await cluster.mineUntil(async () => assert(await next.step(), "the move is under way"));
  await assertFound(seed, third);
});

test("the backup finds a phone, though all the phones before it have ceased to count as used", async () => {
  const seed = await Seed.fromWords(newWords());
  const signer = await seed.phone(0);
  // Each took the highest number that it could, and had only base money, which a reorg then took.
  const phones: Phone[] = [];
  const draw = () => Math.max(...Array.from({ length: 2000 }, () => unusedPhone(phones)));
  for (let i = 0; i < 6; i++) {
    phones.push({ number: draw(), signer, opened: false, lasting: false, balance: 0n, base: 1n, unclaimed: 0n });
    phones.sort((a, b) => a.number - b.number);
  }
  assert.equal(new Set(phones.map(({ number }) => number)).size, 6);
  await assertFound(seed, phones.at(-1)!.number);
});

test("a restored wallet collects a withdrawal that is not among its ten newest rows", async () => {
  const { network } = cluster;
  const words = newWords();
  const vendor = await (await Seed.fromWords(words)).phone(0);
  const customer = new Wallet(network, named("erin"), memoryStore());
  await customer.topUp(90_00n, vendor.key);
  await cluster.mineUntil(async () => assert.equal((await network.rollupAccount(vendor.key)).balance, 90_00n));
  // She cashes out, takes ten more payments, and then her browser is cleared.
  assert.equal((await new Wallet(network, vendor, memoryStore()).withdraw(90_00n)).state, "confirmed");
  for (let i = 0; i < 10; i++) assert.equal((await customer.pay(vendor.key, 10n)).state, "confirmed");
  await cluster.mine(80n);

  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.open("/");
  await rider.press("Restore from a backup");
  await rider.page.getByLabel("Type your words").fill(words);
  await rider.press("Continue");
  await rider.see("with $90.00 more to collect");
  await rider.page.getByLabel("It is this phone").check();
  await rider.press("Restore");
  await rider.seeAmount("Spendable", "$1.00");
  await rider.seeAmount("Base", "$90.00");
  await assert.rejects(rider.page.getByText("with another phone").waitFor({ timeout: 5000 }), { name: "TimeoutError" });
});

test("a lost phone's money does not go to the wallet that the restore replaces", async () => {
  const { network } = cluster;
  const words = newWords();
  const lost = await (await Seed.fromWords(words)).phone(0);
  await new Wallet(network, named("dave"), memoryStore()).topUp(90_00n, lost.key);
  await cluster.mineUntil(async () => assert.equal((await network.rollupAccount(lost.key)).balance, 90_00n));

  // The browser has somebody else's wallet, or one that she made by mistake.
  const replaced = named("carol");
  const balance = async () => (await network.services.gateway.getConfirmedAccount({ key: replaced.key })).balance;
  const before = await balance();
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(replaced);
  await rider.press("Restore");
  await rider.page.getByLabel("Type your words").fill(words);
  await rider.press("Continue");
  await rider.page.getByLabel("It is lost").check();
  await rider.page.getByRole("checkbox").check();
  // The page takes three seconds to load again, and the old one runs until then.
  await rider.context.route(`${cluster.report.web}/`, (route) => sleep(3000).then(() => route.continue()));
  await rider.press("Restore");
  await eventually(async () => {
    assert.equal((await network.services.gateway.getConfirmedAccount({ key: lost.key })).balance, 0n);
  });
  assert.equal((await balance()) - before, 0n, "the wallet that was replaced has been paid");
});

test("a lost phone's uncollected withdrawal is out of a thief's reach in a moment", async () => {
  const { network } = cluster;
  const [lost, { key }] = [named("bob"), named("alice")];
  await new Wallet(network, lost, memoryStore()).withdraw(90_00n);
  await cluster.mineUntil(async () => assert.equal((await network.burnsFor(lost.key, 0n)).burns.length, 1));
  const move = new Move(network, lost, key, memoryStore());
  move.begin();
  for (let blocks = 0; blocks < 100; blocks += 10) {
    await eventually(() => move.step());
    await cluster.mine(10n);
  }
  const { burns } = await network.burnsFor(lost.key, 0n);
  const left = burns.filter(({ paidHeight }) => paidHeight === 0n).map(({ claim }) => claim.amount);
  assert.deepEqual(left, [], "100 blocks after it was marked lost, the phone can still collect this");
});

test("a restore that is locked from the start takes a lost phone's money at once", async (t) => {
  const rider = await Visitor.at(browser, cluster.report.web.replace("127.0.0.1", "localhost")); // a passkey needs a name
  t.after(() => rider.context.close());
  const words = await rider.seeNewWords();
  const lost = await (await Seed.fromWords(words)).phone(0);
  await cluster.kestrel(`deposit alice 50 --to ${addressOf(lost.key)}`);
  await cluster.mineUntil(async () => assert.equal((await cluster.network.rollupAccount(lost.key)).balance, 50_00n));
  await rider.open("/");
  await plugInPasskey(rider);
  await rider.press("Restore from a backup");
  await rider.page.getByLabel("Type your words").fill(words);
  await rider.press("Continue");
  await rider.see("It is lost");
  await rider.unlocked();
  await rider.page.getByLabel("It is lost").check();
  await rider.page.getByLabel("Lock it with a passkey").check();
  await rider.press("Restore");
  await rider.see("A lost phone is still being emptied");
  const { gateway } = cluster.network.services;
  await eventually(async () => assert.equal((await gateway.getConfirmedAccount({ key: lost.key })).balance, 0n));
});

test("a lock that comes late moves her money to a key that was never in the clear (C12)", async (t) => {
  const rider = await Visitor.at(browser, cluster.report.web.replace("127.0.0.1", "localhost"));
  t.after(() => rider.context.close());
  const written: string[] = [];
  await rider.context.exposeFunction("noteWrite", (text: string) => written.push(text));
  await rider.context.addInitScript(`{
    const { setItem } = Storage.prototype;
    Storage.prototype.setItem = function (name, text) { noteWrite(text); setItem.call(this, name, text); };
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (text, name) { noteWrite(text); return put.call(this, text, name); };
  }`);
  const words = await rider.create();
  const seed = await Seed.fromWords(words);
  const old = await seed.phone(0);
  await cluster.kestrel(`deposit alice 50 --to ${addressOf(old.key)}`);
  await cluster.mineUntil(async () => assert.equal((await cluster.network.rollupAccount(old.key)).balance, 50_00n));
  await plugInPasskey(rider);
  await rider.press("Lock with a passkey");
  await rider.page.getByLabel("Type your words").fill(words);
  await rider.press("Continue");
  await rider.see("This phone gets a new address");
  await rider.check("finish-locking");
  await rider.press("Move to a new key");
  await rider.press("Unlock");
  await cluster.mineUntil(async () => assert.equal(await rider.amount("Base"), "$49.00"));
  const [emptied, next] = await findPhones(cluster.network, seed);
  assert.deepEqual([emptied!.balance, emptied!.base, next!.base], [0n, 0n, 49_00n]);
  const wasWritten = (secret: string) => written.some((text) => text.includes(secret));
  assert.deepEqual([wasWritten(old.secret()), wasWritten(next!.signer.secret())], [true, false]);
  assert.equal(await rider.page.getByText("Finish locking").count(), 0);
});
