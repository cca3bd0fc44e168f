// The client from Node.js, with an honest base chain, and a follower or an operator that cannot be trusted.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { Exit, memoryStore, Network, readStatement, type Services, Signer, Wallet } from "../src/client";
import { Cluster, eventually, named, repository } from "./harness";

type Follower = Services["follower"];
type Answer<Call extends keyof Follower> = Awaited<ReturnType<Follower[Call]>>;

let cluster: Cluster;

before(async () => void (cluster = await Cluster.start()));
after(() => cluster?.stop());

/** The cluster, but with the answers to one call altered. */
function lying<Call extends keyof Follower>(call: Call, alter: (answer: Answer<Call>) => void): Promise<Network> {
  const { services } = cluster.network;
  const lie = async (request: never) => {
    const answer = (await services.follower[call](request)) as Answer<Call>;
    alter(answer);
    return answer;
  };
  return Network.open({ ...services, follower: { ...services.follower, [call]: lie } });
}

/** Waits out `unavailable`, and wants the lie to be named. */
const catches = (attempt: () => Promise<unknown>) => eventually(() => assert.rejects(attempt, { code: "bad_proof" }));

test("the example pays a fare through a follower", async () => {
  const command = ["--import=tsx", "example.ts", `http://${cluster.report.followers[1]}`, named("kiosk").key];
  const example = promisify(execFile)(process.execPath, command, { cwd: `${repository}/web` });
  example.child.stdin!.end(named("ferry").secret());
  await cluster.hurryUntil(async () => assert.notEqual(example.child.exitCode, null));
  assert.match((await example).stdout, /^confirmed \nfinal \n$/);
});

test("no lie about a burn or an account ends an exit, and an honest follower then does (P5)", async () => {
  const [carol, store] = [named("carol"), memoryStore()];
  const exit = new Exit(cluster.network, carol, store);
  exit.begin();
  await cluster.hurryUntil(async () => assert.equal((await exit.step())!.stage, "finality"));
  await cluster.hurry(70n);

  const amountAt = 33 + 33 + 7;
  const liars = [
    lying("getClaims", (answer) => (answer.claims = [])),
    lying("getClaims", ({ claims }) => claims.forEach((claim) => (claim.transaction[amountAt]! ^= 1))),
    lying("getClaims", (answer) => (answer.height = 1n)),
    lying("getAccount", (answer) => (answer.final = undefined)),
    lying("getAccount", (answer) => (answer.proof = undefined)),
    lying("getAccount", ({ final }) => (final!.nextNonce = 0n)),
    lying("getAccount", ({ final }) => (final!.balance += 1n)),
  ];
  for (const liar of await Promise.all(liars)) await catches(() => new Exit(liar, carol, store).step());
  assert.equal((await cluster.network.tip()).claimed, 0n);

  // Whether a burn has been paid is the base chain's to say.
  const boastful = await lying("getClaims", ({ claims }) => claims.forEach((claim) => (claim.claimed = true)));
  const resumed = new Exit(boastful, carol, store);
  await cluster.hurryUntil(async () => assert.equal((await resumed.step())!.stage, "done"));
  assert.equal((await cluster.network.baseAccount(carol.key)).balance, 1100_00n);
});

test("a statement that does not add up is refused", async () => {
  const shop = new Signer();
  await cluster.console.faucet({ key: shop.key });
  await new Wallet(cluster.network, shop, memoryStore()).topUp(5_00n);
  await cluster.hurryUntil(() => cluster.network.services.gateway.getConfirmedAccount({ key: shop.key }));
  await new Wallet(cluster.network, named("dave"), memoryStore()).pay(shop.key, 2_00n);
  await cluster.hurryUntil(async () => assert.equal((await readStatement(cluster.network, shop.key)).closing, 7_00n));

  const omitting = await lying("getHistory", ({ receipts }) => receipts.shift());
  const inflating = await lying("getHistory", ({ receipts }) => (receipts[0]!.amount += 1n));
  for (const liar of [omitting, inflating]) await catches(() => readStatement(liar, shop.key));
});

test("the next payment takes a declined one's nonce, so the operator cannot cash that later", async () => {
  const { services } = cluster.network;
  const kept: Uint8Array[] = [];
  const pay: typeof services.gateway.pay = (call) => (kept.push(call.request!), services.gateway.pay(call));
  const network = await Network.open({ ...services, gateway: { ...services.gateway, pay } });
  const wallet = new Wallet(network, named("erin"), memoryStore());
  assert.equal((await wallet.pay(named("kiosk").key, 101_00n)).failure, "insufficient_funds");
  await new Wallet(cluster.network, named("frank"), memoryStore()).pay(named("erin").key, 50_00n);
  assert.equal((await wallet.pay(named("kiosk").key, 1_00n)).state, "confirmed");
  await assert.rejects(services.gateway.pay({ request: kept[0], attempt: 1n }), { code: "nonce_used" });
});

test("the operator cannot have the wallet spend the nonces that an exit needs (P5)", async () => {
  const { services } = cluster.network;
  const getConfirmedAccount: typeof services.gateway.getConfirmedAccount = async (call) => ({
    ...(await services.gateway.getConfirmedAccount(call)),
    nextNonce: 2n ** 63n - 2n,
  });
  const network = await Network.open({ ...services, gateway: { ...services.gateway, getConfirmedAccount } });
  const [metro, wallet] = [named("metro"), new Wallet(network, named("metro"), memoryStore())];
  for (const cents of [1n, 2n]) assert.equal((await wallet.pay(named("kiosk").key, cents)).state, "confirmed");
  assert.equal((await services.gateway.getConfirmedAccount({ key: metro.key })).nextNonce, 2n ** 62n + 2n);
});

test("an exit under censorship takes money that arrives behind its burn, too", async () => {
  const bob = named("bob");
  await cluster.console.censor({ keys: [bob.key] });
  const exit = new Exit(cluster.network, bob, memoryStore());
  exit.begin();
  await cluster.hurryUntil(async () => assert.equal((await exit.step())!.stage, "finality"));
  assert.equal((await new Wallet(cluster.network, named("alice"), memoryStore()).pay(bob.key, 7n)).state, "confirmed");
  await cluster.hurryUntil(async () => assert.equal((await exit.step())!.round, 2));
  await cluster.hurryUntil(async () => assert.equal((await exit.step())!.stage, "finality"));
  await cluster.hurryUntil(async () => assert.equal((await exit.step())!.stage, "done"));
  assert.deepEqual([exit.progress()!.amount, exit.progress()!.left], [100_07n, 0n]);
  assert.equal((await cluster.network.baseAccount(bob.key)).balance, 1100_07n);
});
