// What the exit-*.test.ts files share. A file that imports this gets a browser, and a cluster that charges fees.

import assert from "node:assert/strict";
import { after, before } from "node:test";
import type { Browser } from "playwright-core";
import { memoryStore, newWords, Seed, Signer, sleep, Wallet } from "../src/client";
import { launch, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

export let cluster: Cluster;
export let browser: Browser;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--fee=0.01", "--opening-fee=1", "--gap-bond=1");
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** Tops up from the faucet's money, and waits until base nodes show it. */
export async function topUp(signer: Signer, amount: bigint): Promise<void> {
  await cluster.console.faucet({ key: signer.key });
  await eventually(() => new Wallet(cluster.network, signer, memoryStore()).topUp(amount));
  await cluster.mineUntil(async () => assert.equal((await cluster.network.rollupAccount(signer.key)).balance, amount));
}

export async function giveWords(rider: Visitor, words: string): Promise<void> {
  await rider.open("/");
  await rider.page.getByLabel("Or type your words").fill(words);
  await rider.press("Find my money");
  await rider.see("This backup has");
  await sleep(3000); // for the first polls
}

/** New words, and the key of their first phone. */
export async function firstPhone(): Promise<{ words: string; first: Signer }> {
  const words = newWords();
  return { words, first: await (await Seed.fromWords(words)).phone(0) };
}

/** Somebody else tops a key up, so that it has no base money. Waits until base nodes show it. */
export async function give({ key }: Signer, amount: bigint): Promise<void> {
  await new Wallet(cluster.network, named("frank"), memoryStore()).topUp(amount, key);
  await cluster.mineUntil(async () => assert.equal((await cluster.network.rollupAccount(key)).balance, amount));
}

/** Begins a restore in a new browser, as far as the list of phones. */
export async function listPhones(words: string): Promise<Visitor> {
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.open("/");
  await rider.press("Restore from a backup");
  await typeWords(rider, words);
  return rider;
}

export async function typeWords(rider: Visitor, words: string): Promise<void> {
  await rider.page.getByLabel("Type your words").fill(words);
  await rider.press("Continue");
  await rider.see("These phones have used your backup");
}

/** Says the same of each phone in the list, and waits for the wallet to load again. */
export async function sayOfPhones(rider: Visitor, choice: string, verb = "Restore"): Promise<void> {
  await rider.unlocked();
  for (const radio of await rider.page.getByLabel(choice).all()) await radio.check();
  await Promise.all([rider.page.waitForEvent("load"), rider.press(verb)]);
  await rider.see("Ready to spend");
}

export const atBaseNode = () => Visitor.at(browser, `http://${cluster.report.base[0]!.api}`);
export const headline = async ({ page }: Visitor) => (await page.innerText(".hero")).replace(/\n+/g, " / ");

export async function unclaimed({ key }: Signer): Promise<bigint[]> {
  const { burns } = await cluster.network.burnsFor(key, 0n);
  return burns.filter(({ paidHeight }) => paidHeight === 0n).map(({ claim }) => claim.amount);
}

/** Whether a batch has all that the operator has confirmed of a key. */
export async function isPosted({ key }: Signer): Promise<boolean> {
  const { gateway, follower } = cluster.network.services;
  return (await follower.getAccount({ key })).posted?.balance === (await gateway.getConfirmedAccount({ key })).balance;
}

/** Opens the page anew, presses its button if there is one, and gives it the time of two exits. */
export async function assertCollected(rider: Visitor, words: string, payee: Signer): Promise<void> {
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
