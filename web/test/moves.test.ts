// What the pages say of a lost phone's money, and what moving it costs.

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import { dialOffice, Exit, findPhones, memoryStore, Move, Rides, Seed, sleep, Transfers, Wallet } from "../src/client";
import { sum } from "../src/client/bytes";
import { orderOf } from "../src/client/orders";
import { signExit } from "../src/client/transactions";
import type { Visitor } from "./browser";
import { browser, cluster, firstPhone, give, headline, isPosted, listPhones, sayOfPhones, typeWords } from "./exits";
import { eventually, named } from "./harness";

afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));

const text = ({ page }: Visitor) => page.innerText("main");

async function restoreAsLost(words: string): Promise<Visitor> {
  const rider = await listPhones(words);
  await sayOfPhones(rider, "It is lost");
  await rider.see("Moving the money of");
  return rider;
}

async function mineUntilMoved(rider: Visitor): Promise<void> {
  await cluster.mineUntil(async () => assert.doesNotMatch(await text(rider), /Moving the money of/));
}

async function baseMoneyOf(words: string): Promise<bigint> {
  return sum((await findPhones(cluster.network, await Seed.fromWords(words))).map(({ base }) => base));
}

test("money that another restore has taken is not said to have been moved here", async () => {
  const { words, first } = await firstPhone();
  await give(first, 100_00n);
  const late = await listPhones(words);
  const early = await restoreAsLost(words);
  const { gateway } = cluster.network.services;
  await eventually(async () => assert.equal((await gateway.getConfirmedAccount({ key: first.key })).balance, 0n));
  const earlyVault = JSON.parse((await early.stored())["kestrel.key"]!);
  await early.context.close();
  await eventually(async () => assert(await isPosted(first), "the burn is not posted"));
  const lists = await (await listPhones(words)).page.locator("fieldset.phone").allInnerTexts();

  // A list that was read before the other restore can draw the same number, 1 time in 20 (C12). This draws another.
  const draw = earlyVault.phone.number === 1 ? 1 : 0;
  await late.page.evaluate(
    `crypto.getRandomValues = (bytes) => (new Uint8Array(bytes.buffer).fill(${draw}), bytes); 0`,
  );
  await sayOfPhones(late, "It is lost");
  await late.see("Moving the money of");
  await mineUntilMoved(late);
  assert.doesNotMatch(await text(late), /has been moved here|Nothing yet/);
  await late.sees("$100.00 is with another phone of your backup");
  assert.match(lists.join(" | "), /\$0\.00 to spend[^]* \| [^]*\$100\.00/);
});

test("a balance below the opening fee is not said to have been moved, and moves after a top-up", async () => {
  const { words, first } = await firstPhone();
  await give(first, 80n);
  const rider = await restoreAsLost(words);
  await mineUntilMoved(rider);
  assert.doesNotMatch(await text(rider), /has been moved here/);
  await rider.see(/\$0\.80 .* too little to cover the opening fee/);
  assert.doesNotMatch(await text(rider), /Move it here/);
  await rider.topUpWithTestMoney("10.00");
  await rider.press("Move it here");
  await typeWords(rider, words);
  await sayOfPhones(rider, "It is lost", "Done");
  await rider.seeAmount("Base", "$89.78");
});

test("two phones that mark each other lost pay for two moves, and no more", async () => {
  const { words, first } = await firstPhone();
  await cluster.console.faucet({ key: first.key });
  const old = await listPhones(words);
  await sayOfPhones(old, "It is this phone");
  const next = await restoreAsLost(words);
  await next.seeAmount("Base", "$98.99");
  await old.press("Other phones");
  await typeWords(old, words);
  await sayOfPhones(old, "It is lost", "Done");
  await old.see("Moving the money of");
  for (let polls = 0; polls < 10; polls++) await Promise.all([cluster.mine(1n), sleep(1500)]);
  const left = await baseMoneyOf(words);
  assert(left >= 98_96n, `${left} cents are left`);
  await mineUntilMoved(old);
  await mineUntilMoved(next);
  assert((await baseMoneyOf(words)) >= 98_96n, "the moves cost more than the form said");
});

test("a phone that is found again is no longer lost, whether its move is over or not", async () => {
  const { words, first } = await firstPhone();
  await cluster.console.faucet({ key: first.key });
  const rider = await restoreAsLost(words);
  await mineUntilMoved(rider);
  for (const choice of ["I still use it", "It is lost", "I still use it"]) {
    await rider.press("Other phones");
    await typeWords(rider, words);
    assert.equal(await rider.page.getByLabel(choice).isChecked(), false, "the list does not show what she last said");
    await sayOfPhones(rider, choice, "Done");
  }
  await cluster.console.faucet({ key: first.key });
  await rider.open("/exit.html");
  await rider.see("$100.00 is with another phone of your backup");
  await rider.open("/");
  await rider.see("is in your base account. Top up to open your account");
  assert.doesNotMatch(await text(rider), /lost phone|Moving the money/);
  assert.equal((await cluster.network.baseAccount(first.key)).balance, 100_00n);
  assert(!JSON.stringify(await rider.stored()).includes(first.secret()), "its key is kept");
});

test("a restore tells of both opening fees, and which phone was her first", async () => {
  const { words, first } = await firstPhone();
  await new Wallet(cluster.network, named("frank"), memoryStore()).topUp(5_00n, first.key);
  const rider = await listPhones(words);
  await rider.sees("Its first top-up costs $1.00 more as well");
  await rider.sees(/1\. kes1.*, your first/);
});

// These come last, since this leaves no operator.
test("the exit page carries a move on, and ends only once the lost phone's money is here", async () => {
  const { words, first } = await firstPhone();
  await give(first, 100_00n);
  await cluster.console.setOperator({ running: false });
  const rider = await restoreAsLost(words);
  await rider.open("/exit.html");
  await rider.press("Get my money out");
  await eventually(async () => assert((await cluster.network.exitStatus(first.key)).exitHeight > 0n, "no exit"));
  await cluster.mine(cluster.network.params.overdueAfter);
  await cluster.mineUntil(() => rider.sees(/Your money is out|Nothing left to take out/));
  // The base account's card has a poll of its own, so it is the chain that must have the money by now.
  const { key } = JSON.parse((await rider.stored())["kestrel.key"]!).phone;
  assert.equal((await cluster.network.baseAccount(key)).balance, 98_99n, await headline(rider));
  await rider.seeAmount("Base", "$98.99");
});

test("a move sends on an exit that somebody else claimed while it was not running (N1396)", async () => {
  const { network } = cluster;
  const [lost, next, store] = [named("bob"), named("dave"), memoryStore()];
  await cluster.console.setOperator({ running: false });
  const move = new Move(network, lost, next.key, store);
  const leftBehind = async () => (await network.baseAccount(lost.key)).balance;
  move.begin();
  await cluster.mineUntil(async () => {
    await move.step();
    assert.equal(new Exit(network, lost, store).progress()?.stage, "finality");
  });
  await eventually(() => new Transfers(network, next, memoryStore()).send(named("carol").key, 3_00n));
  await cluster.mineUntil(async () => {
    await network.claimPage(lost.key, 0n);
    assert.equal(await leftBehind(), 100_00n);
  });
  await cluster.mineUntil(async () => assert.deepEqual((await network.burnsFor(lost.key, 0n)).burns, []));
  await cluster.mineUntil(async () => assert(await move.step(), "the move has not ended"));
  assert.equal(await leftBehind(), 0n);
});

test("a ride keeps its order on a phone that is restored just after an exit (N1395)", async () => {
  const { network } = cluster;
  const [signer, store] = [named("erin"), memoryStore()];
  await eventually(async () => network.submit(signExit(network.params.chain, signer, await cluster.height())));
  const rides = new Rides(network, signer, store, dialOffice(cluster.report.web));
  await eventually(() => rides.hearAgency());
  async function shownOrder() {
    await cluster.mine(3n);
    await new Wallet(network, signer, store).tend(await network.tip());
    rides.resume();
    return orderOf((await rides.show()).ride.nonce);
  }
  assert.equal(await shownOrder(), await shownOrder());
});
