// A typo loses nothing, and neither does a lost phone. Each test starts where the one before left off.

import { validateMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import {
  addressOf,
  finalityDepth,
  findPhones,
  type Key,
  memoryStore,
  Move,
  newWords,
  parseAddress,
  Seed,
  Wallet,
} from "../src/client";
import { unusedPhone } from "../src/client/seed";
import { shortAddress } from "../src/ui/format";
import { launch, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

let cluster: Cluster;
let browser: Browser;
/** Browsers make no passkeys for an IP address. */
let site: string;
let words: string;
let seed: Seed;
let secondPhone: Visitor;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--fee=0.01", "--opening-fee=1");
  site = cluster.report.web.replace("127.0.0.1", "localhost");
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** All that a thief finds in the browser's storage. */
async function stored(rider: Visitor): Promise<string> {
  const others = await rider.page.evaluate(() => JSON.stringify([localStorage, sessionStorage]));
  return others + Object.entries(await rider.stored()).join();
}

async function keyOf(visitor: Visitor): Promise<Key> {
  await visitor.press("Receive");
  const address = await visitor.page.locator(".payee code").innerText();
  await visitor.press("Close");
  return parseAddress(address);
}

async function giveWords(visitor: Visitor, text: string, button = "Continue"): Promise<void> {
  await visitor.page.getByLabel("Type your words").fill(text);
  await visitor.press(button);
}

/** The words with another in fifth place, chosen so that the checksum passes, or so that it fails. */
function withWrongWord(passes: boolean): string {
  const variants = wordlist.map((word) => words.split(" ").toSpliced(4, 1, word).join(" "));
  return variants.find((variant) => variant !== words && validateMnemonic(variant, wordlist) === passes)!;
}

/** Makes blocks until the exit that a page sends for a key is final. */
async function mineUntilExited(key: Key): Promise<void> {
  const status = () => cluster.network.exitStatus(key);
  await eventually(async () => assert((await status()).exitHeight > 0n, "no exit is queued"));
  const { exitHeight } = await eventually(status);
  await cluster.mineTo(exitHeight + finalityDepth);
  await cluster.mineUntil(async () => assert((await status()).tip.clock >= exitHeight, "it has not run"));
  await cluster.mine(finalityDepth);
}

function withTypo(text: string): string {
  return text.slice(0, 20) + (text[20] === "2" ? "3" : "2") + text.slice(21);
}

test("a mistyped address is refused before anything is signed, typed or in a link", async () => {
  const rider = await Visitor.at(browser, site);
  await rider.restore(named("alice"));
  const metro = named("metro").key;
  for (const [text, complaint] of [
    [withTypo(metro), "An address starts with kes1"],
    [metro, "An address starts with kes1"],
    [withTypo(addressOf(metro)), "That address has a typo"],
  ] as const) {
    await rider.open(`/#pay=${text}&amount=5`);
    await rider.page.getByRole("dialog").waitFor();
    assert.equal(await rider.page.getByRole("button", { name: "Pay $5.00" }).count(), 0, `it would pay ${text}`);
    await rider.see(complaint);
    await rider.page.getByLabel("Payment link or address").fill(text);
    await rider.press("Continue");
    await rider.see(complaint);
  }
  await rider.check("address-typo");
  await rider.page.getByLabel("Payment link or address").fill(addressOf(metro).toUpperCase());
  await rider.press("Continue");
  await rider.see(addressOf(metro));
  for (const page of ["vendor", "explorer"]) {
    await rider.open(`/${page}.html#${withTypo(addressOf(metro))}`);
    await rider.see("That address has a typo");
  }
  await rider.context.close();
});

test("the words find money that was on its way to a new phone when that one was lost too", async () => {
  const backup = newWords();
  const phones = await Seed.fromWords(backup);
  const [lost, { key }] = await Promise.all([phones.phone(0), phones.phone(9)]);
  const { network } = cluster;
  await new Wallet(network, named("frank"), memoryStore()).topUp(30_00n, lost.key);
  await cluster.mineUntil(async () => assert.equal((await network.rollupAccount(lost.key)).balance, 30_00n));
  // The move gets as far as its burn. There is no base money to send on, so the new key has no account at all.
  const move = new Move(network, lost, key, memoryStore());
  move.begin();
  await eventually(async () => {
    await move.step();
    assert.equal((await network.services.gateway.getConfirmedAccount({ key: lost.key })).balance, 0n);
  });
  await cluster.mineUntil(async () => assert.equal((await network.burnsFor(key, 0n)).burns.length, 1));
  const found = await findPhones(network, phones);
  assert.deepEqual(
    found.map(({ number }) => number),
    [0, 9],
  );

  const rider = await Visitor.at(browser, `http://${cluster.report.base[0]!.api}`);
  await rider.open("/");
  await rider.page.getByLabel("Or type your words").fill(backup);
  await rider.press("Find my money");
  await rider.see("This also collects $30.00");
  await rider.press("Get my money out");
  await cluster.mineUntil(async () => assert.equal((await network.baseAccount(key)).balance, 29_00n));
  await rider.context.close();
});

test("there is no wallet until the whole backup is given back, and then the phone has no seed", async () => {
  const rider = await Visitor.at(browser, site);
  words = await rider.seeNewWords();
  await rider.check("backup-words");
  await rider.press("I have my backup");
  assert(!(await rider.page.innerText("body")).replace(/\s+/g, " ").includes(words), "the words are still showing");
  await giveWords(rider, words.split(" ").slice(0, 11).join(" "), "Open my wallet");
  await rider.see("Word 12 is missing");
  await giveWords(rider, withWrongWord(true), "Open my wallet");
  await rider.see("Word 5 is wrong");
  await rider.check("backup-check");
  assert.doesNotMatch(await stored(rider), /kestrel\.key/);
  assert.equal(await rider.page.getByText(/kes1|Top up/).count(), 0);

  const numbered = words.split(" ").map((word, i) => `${i + 1}. ${word.toUpperCase()}`);
  await giveWords(rider, numbered.join("\n"), "Open my wallet");
  await rider.press("Top up");
  await rider.press("Get some test money");
  await rider.see("You have $100.00 in your base account");
  await rider.page.getByLabel("Amount").fill("40");
  await rider.press("Top up $40.00");
  await rider.press("Done");
  seed = await Seed.fromWords(words);
  const first = await seed.phone(0);
  assert.equal(await keyOf(rider), first.key);
  const vault = JSON.parse((await rider.stored())["kestrel.key"]!);
  assert.deepEqual(vault, { secret: first.secret(), phone: { number: 0, key: first.key } });
  assert(!(await stored(rider)).includes(words));
  await rider.context.close();
});

test("the backup file counts as a backup and restores the wallet, but another wallet's does not", async () => {
  const [rider, other] = await Promise.all([Visitor.at(browser, site), Visitor.at(browser, site)]);
  const html = await rider.createWithFile();
  assert.equal((await cluster.kestrel("key restore from-file", html)).key, addressOf(await keyOf(rider)));
  await other.seeNewWords();
  await other.download("Save a backup file");
  await other.check("backup-saved");
  await other.press("I have my backup");
  await other.chooseBackupFile(html);
  await other.press("Open my wallet");
  await other.see("That file is the backup of another wallet");
  await other.press("Close");

  await other.press("Restore from a backup");
  await other.chooseBackupFile(html.slice(0, 50));
  await other.press("Continue");
  await other.see("That file is not a Kestrel backup");
  await other.chooseBackupFile(html);
  await other.press("Continue");
  await other.press("Restore");
  // The first phone has held no money, so the chain cannot show that its key is taken.
  assert.notEqual(await keyOf(other), await keyOf(rider));
  await other.press("Other phones");
  await other.chooseBackupFile(html);
  await other.press("Continue");
  assert.equal(await other.download("Save the backup file again"), html);
  await Promise.all([rider.context.close(), other.context.close()]);
});

test("a mistyped backup opens no wallet, even if its checksum passes", async () => {
  const rider = await Visitor.at(browser, site);
  await rider.open("/");
  await rider.press("Restore from a backup");
  for (const [text, complaint] of [
    [withTypo(named("alice").secret()), "No money has ever been held under that key"],
    [words.replace(" ", "xx "), "Word 1 is not one that a backup can have"],
    [withWrongWord(false), "One of the words is wrong"],
    [withWrongWord(true), "No money has ever been held under those words"],
  ] as const) {
    await giveWords(rider, text);
    await rider.see(complaint);
  }
  await rider.check("restore-typo");
  assert.doesNotMatch(await stored(rider), /kestrel\.key/);
  await rider.context.close();
});

test("a restore chooses nothing for her (U4)", async (t) => {
  const rider = await Visitor.at(browser, site);
  t.after(() => rider.context.close());
  await rider.open("/");
  await rider.press("Restore from a backup");
  await giveWords(rider, words);
  await rider.press("Restore");
  await rider.see(/First say what has become of that phone|Ready to spend/);
  assert.doesNotMatch(await stored(rider), /kestrel\.key/);
});

test("a new phone takes an unused key, and moves all of a lost phone's money", async () => {
  const lost = await seed.phone(0);
  await cluster.mineUntil(async () => assert.equal((await cluster.network.rollupAccount(lost.key)).balance, 40_00n));
  secondPhone = await Visitor.at(browser, site);
  await secondPhone.open("/");
  await secondPhone.press("Restore from a backup");
  await giveWords(secondPhone, words);
  await secondPhone.see("$40.00 to spend, and $58.99 in its base account");
  await secondPhone.page.getByLabel("It is lost").check();
  await secondPhone.check("restore-phones");
  await secondPhone.press("Restore");
  await secondPhone.see("Moving the money of");
  assert.notEqual(await keyOf(secondPhone), lost.key);

  const { gateway, follower } = cluster.network.services;
  await eventually(async () => assert.equal((await gateway.getConfirmedAccount({ key: lost.key })).balance, 0n));
  await secondPhone.check("wallet-moving");
  // A reorg takes back the transfer of its base money, and the page is closed meanwhile.
  await eventually(async () => assert.equal((await cluster.network.baseAccount(lost.key)).balance, 0n));
  await secondPhone.open("about:blank");
  await cluster.console.reorg({ depth: 40n, drop: true });
  await secondPhone.open("/");
  await mineUntilExited(lost.key);
  await cluster.mineUntil(() => secondPhone.sees("has been moved here"));
  await secondPhone.seeAmount("Base", "$97.98"); // less a transfer's fee, and that for opening an account
  await secondPhone.check("wallet-moved");
  assert.equal((await cluster.network.baseAccount(lost.key)).balance, 0n);
  // A thief would have had the 64 blocks that the exit waits, so a burn at the gateway must have got there first.
  const { receipts } = await eventually(() => follower.getHistory({ key: lost.key }));
  assert(receipts.some(({ kind, amount, failure }) => kind === "burn" && amount === 40_00n && !failure));
  assert(!(await stored(secondPhone)).includes(lost.secret()), "the lost phone's key is still kept");
});

test("a phone whose account is open is paid a lost phone's balance at once", async () => {
  const [lost, { key }] = [named("dave"), named("erin")];
  const move = new Move(cluster.network, lost, key, memoryStore());
  move.begin();
  await eventually(async () => {
    await move.step();
    assert.equal((await cluster.network.services.gateway.getConfirmedAccount({ key })).balance, 200_00n);
  });
});

test("every number that a new phone may take is unused, and within reach of a later search", async () => {
  const phones = await findPhones(cluster.network, seed);
  assert.deepEqual(
    phones.map(({ signer }) => signer.key),
    [(await seed.phone(0)).key, await keyOf(secondPhone)],
  );
  const draws = Array.from({ length: 2000 }, () => unusedPhone(phones));
  assert(Math.min(...draws) > phones[1]!.number);
  assert(Array.from({ length: 2000 }, () => unusedPhone([])).every((number) => number > 0));
  const third = await seed.phone(Math.max(...draws));
  await cluster.console.faucet({ key: third.key });
  await eventually(async () => assert.equal((await findPhones(cluster.network, seed))[2]?.signer.key, third.key));
});

test("a passkey locks the wallet, and the words open it without one", async () => {
  const { page, context } = secondPhone;
  const [, second, third] = await findPhones(cluster.network, seed);
  const devtools = await context.newCDPSession(page);
  await devtools.send("WebAuthn.enable");
  const plugIn = (hasPrf: boolean) =>
    devtools.send("WebAuthn.addVirtualAuthenticator", {
      options: {
        protocol: "ctap2",
        ctap2Version: "ctap2_1",
        transport: "internal",
        hasResidentKey: true,
        hasUserVerification: true,
        isUserVerified: true,
        hasPrf,
      },
    });

  const withoutPrf = await plugIn(false);
  await secondPhone.press("Lock with a passkey");
  await giveWords(secondPhone, words);
  await secondPhone.press("Move to a new key");
  await secondPhone.see("That kind of passkey cannot lock a wallet");
  assert((await stored(secondPhone)).includes(second!.signer.secret()), "the wallet has lost its key");
  await devtools.send("WebAuthn.removeVirtualAuthenticator", withoutPrf);
  const authenticator = await plugIn(true);
  await secondPhone.press("Move to a new key");
  await secondPhone.press("Unlock");
  await secondPhone.see("asks for your passkey");
  const key = await keyOf(secondPhone);
  await secondPhone.seeAmount("Base", "$96.97");
  await secondPhone.check("wallet-lock");

  // The key of a phone that is being emptied is under the lock too.
  await secondPhone.press("Other phones");
  await giveWords(secondPhone, withWrongWord(true));
  await secondPhone.see("Those are not this wallet’s words");
  await giveWords(secondPhone, words);
  await page.getByLabel("It is lost").last().check();
  await secondPhone.press("Done");
  await secondPhone.see("Your wallet is locked");
  await secondPhone.check("locked");
  const loot = await stored(secondPhone);
  assert(!loot.includes(second!.signer.secret()) && !loot.includes(third!.signer.secret()));
  await secondPhone.press("Unlock");
  await cluster.mineUntil(async () => assert.equal(await secondPhone.amount("Base"), "$196.96"));

  await page.goto("/exit.html");
  await devtools.send("WebAuthn.clearCredentials", authenticator);
  await secondPhone.press("Unlock");
  await secondPhone.see("The passkey was not given");
  await page.goto("/");
  await secondPhone.press("Use my backup");
  await giveWords(secondPhone, words);
  await secondPhone.press("Done");
  assert.equal(await keyOf(secondPhone), key);
  await secondPhone.see("Anyone who can open this browser");
});

test("a refund to a phone that has been emptied is shown, and can be moved, and so is its history (U4, U5)", async () => {
  const lost = await seed.phone(0);
  const refund = await new Wallet(cluster.network, named("kiosk"), memoryStore()).pay(lost.key, 3_20n);
  assert.equal(refund.state, "confirmed");
  await secondPhone.see("$3.20 is with your lost phone");
  await secondPhone.check("wallet-refunded");
  await secondPhone.page.getByText(`Activity of your lost phone, ${shortAddress(lost.key)}`).click();
  await secondPhone.see("+$40.00");
  await secondPhone.check("wallet-lost-history");
  await secondPhone.page.locator(".notice", { hasText: "$3.20" }).getByRole("button").click();
  await giveWords(secondPhone, words);
  await secondPhone.press("Done");
  await cluster.mineUntil(async () => assert.equal(await secondPhone.amount("Base"), "$200.16"));
});

test("a lost phone is emptied with no operator", async () => {
  const lost = await seed.phone(unusedPhone(await findPhones(cluster.network, seed)));
  await cluster.console.faucet({ key: lost.key });
  await new Wallet(cluster.network, lost, memoryStore()).topUp(30_00n);
  await cluster.mineUntil(async () => assert.equal((await cluster.network.rollupAccount(lost.key)).balance, 30_00n));
  await cluster.console.setOperator({ running: false });

  const key = await keyOf(secondPhone);
  await secondPhone.press("Other phones");
  await giveWords(secondPhone, words);
  await secondPhone.page.getByLabel("It is lost").last().check();
  await secondPhone.press("Done");
  await mineUntilExited(lost.key);
  // Of the faucet's 100.00, the top-up cost 1.01, and each of two transfers 0.01.
  await cluster.mineUntil(async () => assert.equal((await cluster.network.baseAccount(key)).balance, 200_16n + 98_97n));
});
