// What the backup file and a base node's page remember of an earlier exit must neither hide money nor move it.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  deepestReorg,
  Exit,
  finalityDepth,
  memoryStore,
  Move,
  newWords,
  Seed,
  Signer,
  sleep,
  Wallet,
} from "../src/client";
import { lifetime, signRequest } from "../src/client/transactions";
import { assertCollected, atBaseNode, cluster, giveWords, headline, topUp, unclaimed } from "./exits";
import { eventually, named } from "./harness";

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

test("an exit collects a forced withdrawal that is in the queue when it begins", async () => {
  const { network } = cluster;
  const seed = await Seed.fromWords(newWords());
  const [payer, unopened, exited] = await Promise.all([seed.phone(0), seed.phone(1), seed.phone(2)]);
  async function exitAll(signer: Signer): Promise<bigint> {
    const exit = new Exit(network, signer, memoryStore());
    exit.begin();
    await cluster.mineUntil(async () => assert.equal((await exit.step())?.stage, "done"));
    return exit.progress()!.amount;
  }
  await topUp(payer, 20_00n);
  await topUp(exited, 1_00n);
  await exitAll(exited);
  for (const payee of [unopened, exited]) {
    const tip = await network.tip();
    const burn = {
      kind: "burn",
      to: payee.key,
      amount: 7_00n,
      nonce: network.drawOrder(tip),
      expiry: tip.height + lifetime,
      forced: true,
    } as const;
    await network.submit(signRequest(network.params.chain, payer, burn));
    assert.equal(await exitAll(payee), 7_00n);
  }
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
