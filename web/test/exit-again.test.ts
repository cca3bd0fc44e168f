// What the backup file and a base node's page remember of an earlier exit must neither hide money nor move it.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import {
  connect,
  deepestReorg,
  Exit,
  finalityDepth,
  memoryStore,
  Move,
  Network,
  newWords,
  readHistory,
  Seed,
  Signer,
  sleep,
  Wallet,
} from "../src/client";
import { exitLifetime } from "../src/client/transactions";
import { launch, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

let cluster: Cluster;
let browser: Browser;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--fee=0.01", "--opening-fee=1", "--gap-bond=1");
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** Tops up from the faucet's money, and waits until base nodes show it. */
async function topUp(signer: Signer, amount: bigint): Promise<void> {
  await cluster.console.faucet({ key: signer.key });
  await eventually(() => new Wallet(cluster.network, signer, memoryStore()).topUp(amount));
  await cluster.mineUntil(async () => assert.equal((await cluster.network.rollupAccount(signer.key)).balance, amount));
}

async function giveWords(rider: Visitor, words: string): Promise<void> {
  await rider.open("/");
  await rider.page.getByLabel("Or type your words").fill(words);
  await rider.press("Find my money");
  await rider.see("This backup has");
  await sleep(3000); // for the first polls
}

const atBaseNode = () => Visitor.at(browser, `http://${cluster.report.base[0]!.api}`);
const headline = async ({ page }: Visitor) => (await page.innerText(".hero")).replace(/\n+/g, " / ");

async function unclaimed({ key }: Signer): Promise<bigint[]> {
  const { burns } = await cluster.network.burnsFor(key, 0n);
  return burns.filter(({ paidHeight }) => paidHeight === 0n).map(({ claim }) => claim.amount);
}

/** Opens the page anew, presses its button if there is one, and gives it the time of two exits. */
async function assertCollected(rider: Visitor, words: string, payee: Signer): Promise<void> {
  await giveWords(rider, words);
  const button = rider.page.getByRole("button", { name: "Get my money out" });
  const offered = (await button.count()) > 0;
  if (offered) await button.click();
  for (let rounds = 0; rounds < 20 && (await unclaimed(payee)).length > 0; rounds++) {
    await cluster.mine(20n);
    await sleep(offered ? 1500 : 200);
  }
  const page = `The page says "${await headline(rider)}", and has ${offered ? "a" : "no"} button`;
  assert.deepEqual(await unclaimed(payee), [], page);
}

test("a page that has seen one exit through collects a later withdrawal", async () => {
  const words = newWords();
  const phone = await (await Seed.fromWords(words)).phone(0);
  await topUp(phone, 5_00n);
  const rider = await atBaseNode();
  await giveWords(rider, words);
  await rider.press("Get my money out");
  await cluster.mineUntil(() => rider.sees("Your money is out"));
  await rider.page.close();

  // She comes back, withdraws all that she has, and loses the phone before it has collected that.
  await topUp(phone, 90_00n);
  assert.equal((await new Wallet(cluster.network, phone, memoryStore()).withdraw(90_00n)).state, "confirmed");
  await cluster.mineUntil(async () => assert.deepEqual(await unclaimed(phone), [90_00n]));
  await assertCollected(rider, words, phone);
});

test("an exit that begins while a lost phone's money is on its way to a new phone collects it", async () => {
  const words = newWords();
  const seed = await Seed.fromWords(words);
  const [lost, next] = await Promise.all([seed.phone(0), seed.phone(9)]);
  await topUp(lost, 90_00n);
  // The move burns the balance to the new phone and sends on the base money. Then that phone is gone too.
  const move = new Move(cluster.network, lost, next.key, memoryStore());
  move.begin();
  await eventually(async () => {
    await move.step();
    assert.equal((await cluster.network.services.gateway.getConfirmedAccount({ key: lost.key })).balance, 0n);
  });

  const rider = await atBaseNode();
  await giveWords(rider, words);
  await rider.sees("This backup has 2 phones");
  await rider.press("Get my money out");
  await sleep(3000);
  await cluster.mineUntil(() => rider.sees(/Your money is out|Nothing left to take out/));
  await assertCollected(rider, words, next);
});

test("one press collects for a phone that shows only once the burn to it is final", async () => {
  const words = newWords();
  const seed = await Seed.fromWords(words);
  const [lost, next] = await Promise.all([seed.phone(0), seed.phone(9)]);
  const payer = new Wallet(cluster.network, named("erin"), memoryStore());
  await payer.topUp(90_00n, lost.key);
  await cluster.mineUntil(async () => assert.equal((await cluster.network.rollupAccount(lost.key)).balance, 90_00n));
  assert.equal((await new Wallet(cluster.network, lost, memoryStore()).withdraw(90_00n, next.key)).state, "confirmed");

  const rider = await atBaseNode();
  await giveWords(rider, words);
  await rider.press("Get my money out");
  await cluster.mineUntil(async () => assert((await cluster.network.exitStatus(lost.key)).exitHeight > 0n, "no exit"));
  await cluster.mine(2n * finalityDepth);
  await cluster.mineUntil(() => rider.sees(/Your money is out|Nothing left to take out/));
  await cluster.console.reorg({ depth: deepestReorg, drop: true });
  const { balance } = await eventually(() => cluster.network.baseAccount(next.key));
  assert.equal(balance, 89_00n, await headline(rider));
  await rider.sees("This backup has 2 phones");
  await rider.context.close();
});

test("a move is not over while a reorg can give the money back, though another device sent it", async () => {
  const { network } = cluster;
  const [lost, { key }] = [new Signer(), named("alice")];
  await cluster.console.faucet({ key: lost.key });
  await cluster.mine(deepestReorg + 1n);
  const elsewhere = new Move(network, lost, key, memoryStore());
  elsewhere.begin();
  await eventually(async () => {
    await elsewhere.step();
    assert.equal((await network.baseAccount(lost.key)).balance, 0n);
  });

  const move = new Move(network, lost, key, memoryStore());
  move.begin();
  await cluster.mineUntil(async () => assert(await move.step(), "the move is under way"));
  await cluster.console.reorg({ depth: deepestReorg, drop: true });
  assert.equal((await eventually(() => network.baseAccount(lost.key))).balance, 0n);
});

test("opening the page long after an exit has been paid does not start another", async () => {
  const words = newWords();
  const phone = await (await Seed.fromWords(words)).phone(0);
  await topUp(phone, 5_00n);
  const rider = await atBaseNode();
  await giveWords(rider, words);
  await rider.press("Get my money out");
  await rider.see("You can close this page");
  await rider.page.close();

  // Her phone takes the exit up, and sees it through. Later she tops up again.
  const exit = new Exit(cluster.network, phone, memoryStore());
  exit.begin();
  await cluster.mineUntil(async () => assert.equal((await exit.step())?.stage, "done"));
  const { exitHeight } = await cluster.network.exitStatus(phone.key);
  await topUp(phone, 90_00n);
  await cluster.mine(finalityDepth);

  await giveWords(rider, words); // and she presses nothing
  await cluster.mine(2n);
  await sleep(2000);
  await cluster.mine(2n);
  const now = await cluster.network.exitStatus(phone.key);
  assert.equal(now.exitHeight, exitHeight, `a second exit was queued. The page says "${await headline(rider)}"`);
});

test("an exit that was begun for a key with no account does not take a later top-up", async () => {
  const phone = new Signer();
  const exit = new Exit(cluster.network, phone, memoryStore());
  exit.begin();
  await eventually(() => exit.step());
  await topUp(phone, 90_00n);
  await cluster.mineUntil(async () => assert.equal((await exit.step())?.stage, "done"));
  assert.equal((await cluster.network.exitStatus(phone.key)).exitHeight, 0n);
  assert(exit.progress()!.more, "it does not say that money is left");
});

test("an exit that never reached a block is not signed anew a day later", async () => {
  const [phone, store] = [named("carol"), memoryStore()];
  const network = new Network(cluster.network.services, cluster.network.params);
  let offers = 0;
  network.post = async (transactions) => void (offers += transactions.length);
  const exit = new Exit(network, phone, store);
  exit.begin();
  await eventually(() => exit.step());
  assert.equal(offers, 1);

  network.exitStatus = async (key) => {
    const status = await cluster.network.exitStatus(key);
    return { ...status, tip: { ...status.tip, height: status.tip.height + exitLifetime + 1n } };
  };
  await eventually(() => exit.step());
  assert.equal(offers, 1);
});

test("a wallet whose base node is a follower's relay, as with deploy/compose, checks a withdrawal", async () => {
  const { web } = cluster.report;
  const relayed = await Network.open(connect({ base: web, gateway: web, follower: web }));
  const bob = named("bob");
  await new Wallet(relayed, bob, memoryStore()).withdraw(7_00n);
  await cluster.mineUntil(async () => assert.deepEqual(await unclaimed(bob), [7_00n]));
  await cluster.mine(2n);
  const { activity } = await eventually(async () => readHistory(relayed, bob.key, 10, await relayed.tip()));
  assert.equal(activity[0]!.state, "final");
});
