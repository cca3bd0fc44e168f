// The client from Node.js, with an honest base chain, and a follower or an operator that cannot be trusted.

import { create } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { addressOf, Exit, memoryStore, Network, readStatement, type Services, Signer, Wallet } from "../src/client";
import { toHex } from "../src/client/bytes";
import { SubmitResponseSchema } from "../src/client/gen/kestrel/v1/base_pb";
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
  const payee = addressOf(named("kiosk").key);
  const command = ["--import=tsx", "example.ts", `http://${cluster.report.followers[1]}`, payee];
  const example = promisify(execFile)(process.execPath, command, { cwd: `${repository}/web` });
  example.child.stdin!.end(named("ferry").secret());
  await cluster.mineUntil(async () => assert.notEqual(example.child.exitCode, null));
  assert.match((await example).stdout, /^confirmed \nfinal \n$/);
});

/** The cluster with no gateway and no follower, and with some of the base chain's calls replaced. */
function baseAlone(calls: Partial<Services["base"]> = {}): Promise<Network> {
  const absent = new Proxy({}, { get: (_, call) => assert.fail(`an exit called ${String(call)}`) }) as never;
  return Network.open({ base: { ...cluster.network.services.base, ...calls }, gateway: absent, follower: absent });
}

/** A pool that gives one answer to everything, and keeps nothing. */
function refusing(code: string, seen: string[] = []): Promise<Network> {
  return baseAlone({
    submit: async ({ transactions = [] }) => {
      seen.push(...transactions.map(toHex));
      return create(SubmitResponseSchema, { results: transactions.map(() => ({ failure: { code } })) });
    },
  });
}

const stepTo = (exit: Exit, stage: string) =>
  cluster.mineUntil(async () => assert.equal((await exit.step())!.stage, stage));

test("an exit needs only the base chain, outlasts a full pool and bad proofs, and claims her other burns", async () => {
  const [carol, store] = [named("carol"), memoryStore()];
  await new Wallet(cluster.network, carol, memoryStore()).withdraw(3_00n);
  const offered: string[] = [];
  const crowdedOut = new Exit(await refusing("busy", offered), carol, store);
  crowdedOut.begin();
  for (let block = 0; block < 3; block++) {
    assert.equal((await crowdedOut.step())!.stage, "send");
    await cluster.mine(1n);
  }
  assert.deepEqual(offered, [offered[0], offered[0], offered[0]]);

  const exit = new Exit(await baseAlone(), carol, store);
  await stepTo(exit, "finality");
  await cluster.mine(70n);

  const { base } = cluster.network.services;
  const amountAt = 33 + 5 + 33 + 7;
  const corrupting = await baseAlone({
    getExit: async (call) => {
      const answer = await base.getExit(call);
      answer.burns.forEach(({ claim }) => (claim[amountAt]! ^= 1));
      return answer;
    },
  });
  for (const liar of [corrupting, await refusing("bad_proof")])
    await catches(() => new Exit(liar, carol, store).step());
  assert.equal((await new Exit(await refusing("stale_proof"), carol, store).step())!.stage, "claim");
  assert.equal((await cluster.network.tip()).claimed, 0n);

  // Balances come from a follower, whose lies are caught.
  for (const liar of [
    await lying("getAccount", (answer) => (answer.proof = undefined)),
    await lying("getAccount", ({ final }) => (final!.nextNonce += 1n)),
    await lying("getAccount", ({ final }) => (final!.gapsHash = "00".repeat(32))),
    await lying("getAccount", ({ final }) => (final!.balance += 1n)),
  ]) {
    await catches(async () => liar.account(carol.key, await liar.tip()));
  }

  await stepTo(exit, "done");
  assert.deepEqual([exit.progress()!.amount, exit.progress()!.round], [100_00n, 1]);
  assert.equal((await cluster.network.baseAccount(carol.key)).balance, 1100_00n);
});

test("an exit is signed anew once its turn has passed, and another device adopts it", async () => {
  const { network } = cluster;
  const [newcomer, store] = [new Signer(), memoryStore()];
  await cluster.console.faucet({ key: newcomer.key });
  await cluster.mine(41n);
  const wallet = new Wallet(network, newcomer, memoryStore());
  const deposit = await wallet.topUp(5_00n);
  const crowdedOut = new Exit(await refusing("busy"), newcomer, store);
  crowdedOut.begin();
  await crowdedOut.step();

  // The deposit that opens her account, and so her turn, moves above the height that she signed.
  await cluster.console.reorg({ depth: 20n, drop: true });
  await cluster.mine(2n);
  await wallet.sendAgain(deposit.id);
  const exit = new Exit(await baseAlone(), newcomer, store);
  await stepTo(exit, "queue");

  const offered: string[] = [];
  const elsewhere = new Exit(await refusing("busy", offered), newcomer, memoryStore());
  elsewhere.begin();
  assert.equal((await elsewhere.step())!.stage, "queue");
  assert.deepEqual(offered, []);

  // A deposit that is still in the queue when the exit is final sends it round again.
  await stepTo(exit, "finality");
  await cluster.mine(40n);
  await wallet.topUp(2_00n);
  await cluster.mineUntil(async () => assert.equal((await exit.step())!.round, 2));
  assert.equal((await network.rollupAccount(newcomer.key)).balance, 0n);
  await stepTo(exit, "finality");
  await stepTo(exit, "done");
  assert.equal(exit.progress()!.amount, 7_00n);
  assert.equal((await network.baseAccount(newcomer.key)).balance, 100_00n);
});

test("a statement that does not add up is refused", async () => {
  const shop = new Signer();
  await cluster.console.faucet({ key: shop.key });
  await new Wallet(cluster.network, shop, memoryStore()).topUp(5_00n);
  await cluster.mineUntil(() => cluster.network.services.gateway.getConfirmedAccount({ key: shop.key }));
  await new Wallet(cluster.network, named("dave"), memoryStore()).pay(shop.key, 2_00n);
  await cluster.mineUntil(async () => assert.equal((await readStatement(cluster.network, shop.key)).closing, 7_00n));

  const omitting = await lying("getStatement", ({ lines }) => lines.pop());
  const inflating = await lying("getStatement", ({ lines }) => [lines.at(-1)!.change++, lines.at(-1)!.balance++]);
  const hiding = await lying("getStatement", ({ lines, period }) => (period!.openingBalance = lines.shift()!.balance));
  const injecting = await lying("getStatement", ({ lines }) => (lines[0]!.order = "=cmd()"));
  for (const liar of [omitting, inflating, hiding, injecting]) await catches(() => readStatement(liar, shop.key));
});

test("a declined payment's next try closes its order, so the operator cannot cash that later", async () => {
  const { services } = cluster.network;
  const kept: Uint8Array[] = [];
  const pay: typeof services.gateway.pay = (call) => (kept.push(call.request!), services.gateway.pay(call));
  const network = await Network.open({ ...services, gateway: { ...services.gateway, pay } });
  const wallet = new Wallet(network, named("erin"), memoryStore());
  const { failure, order } = await wallet.pay(named("kiosk").key, 101_00n);
  assert.equal(failure, "insufficient_funds");
  await new Wallet(cluster.network, named("frank"), memoryStore()).pay(named("erin").key, 50_00n);
  assert.equal((await wallet.pay(named("kiosk").key, 1_00n, { order })).state, "confirmed");
  await assert.rejects(services.gateway.pay({ request: kept[0], attempt: 1n, protocol: 5 }), { code: "nonce_used" });
});

test("the operator cannot have the wallet spend the nonces that a forced payment needs", async () => {
  const { services } = cluster.network;
  const getConfirmedAccount: typeof services.gateway.getConfirmedAccount = async (call) => ({
    ...(await services.gateway.getConfirmedAccount(call)),
    nextNonce: 2n ** 63n - 2n,
  });
  const network = await Network.open({ ...services, gateway: { ...services.gateway, getConfirmedAccount } });
  const [metro, wallet] = [named("metro"), new Wallet(network, named("metro"), memoryStore())];
  for (const cents of [1n, 2n]) assert.equal((await wallet.pay(named("kiosk").key, cents)).state, "confirmed");
  assert.equal((await services.gateway.getConfirmedAccount({ key: metro.key })).nextNonce, 0n);
});

test("an exit under censorship takes money that arrives behind its burn, too", async () => {
  const bob = named("bob");
  await cluster.console.censor({ keys: [bob.key] });
  const exit = new Exit(cluster.network, bob, memoryStore());
  exit.begin();
  await cluster.mineUntil(async () => assert.equal((await exit.step())!.stage, "finality"));
  assert.equal((await new Wallet(cluster.network, named("alice"), memoryStore()).pay(bob.key, 7n)).state, "confirmed");
  await cluster.mineUntil(async () => assert.equal((await exit.step())!.round, 2));
  await cluster.mineUntil(async () => assert.equal((await exit.step())!.stage, "finality"));
  await cluster.mineUntil(async () => assert.equal((await exit.step())!.stage, "done"));
  assert.deepEqual([exit.progress()!.amount, exit.progress()!.more], [100_07n, false]);
  assert.equal((await cluster.network.baseAccount(bob.key)).balance, 1100_07n);
});
