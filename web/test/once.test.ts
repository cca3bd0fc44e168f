// Each order that a rider gives is charged once if she is told that it went through, and never beside its repeat.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { memoryStore, Network, type Services, Signer, Transfers, Wallet } from "../src/client";
import { Cluster, eventually, named } from "./harness";

const metro = named("metro").key;

let cluster: Cluster;
let honest: Services;

before(async () => {
  cluster = await Cluster.start();
  honest = cluster.network.services;
  await cluster.mine(70n);
});
after(() => cluster?.stop());

const confirmed = async ({ key }: Signer) =>
  (await eventually(() => honest.gateway.getConfirmedAccount({ key }))).balance;

/** The cluster, as a wallet sees it within one block. */
async function withinOneBlock(): Promise<Network> {
  const network = await Network.open(honest);
  const tip = await network.tip();
  return Object.assign(network, { tip: async () => tip });
}

test("a second purchase in one block is not passed off as the first", async () => {
  const alice = named("alice");
  const before = await confirmed(alice);
  const wallet = new Wallet(await withinOneBlock(), alice, memoryStore());
  assert.equal((await wallet.pay(metro, 100_000_00n)).state, "declined");
  assert.equal((await wallet.pay(metro, 2_75n)).state, "confirmed");
  await assert.rejects(wallet.pay(metro, 2_75n), { code: "must_wait" });
  assert.equal(before - (await confirmed(alice)), 2_75n);
});

test("nor is a second transfer", async () => {
  const transfers = new Transfers(await withinOneBlock(), named("alice"), memoryStore());
  assert.equal((await transfers.send(metro, 100_000_00n)).state, "declined");
  assert.equal((await transfers.send(metro, 2_75n)).state, "sent");
  await assert.rejects(transfers.send(metro, 2_75n), { code: "must_wait" });
});
