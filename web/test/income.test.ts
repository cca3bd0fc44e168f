// What a vendor's program reads of its income: the takings, and the feed.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { KestrelError, memoryStore, Network, prepareRefund, readHistory, Takings, Wallet, watch } from "../src/client";
import { Cluster, named, testTimeoutMs } from "./harness";

const kiosk = named("kiosk").key;
let cluster: Cluster;

before(async () => (cluster = await Cluster.start()));
after(() => cluster?.stop());

function posted(id: string): Promise<void> {
  return cluster.mineUntil(async () => {
    assert((await cluster.network.services.follower.getStatus({ ids: [id] })).receipts[0]!.stage, "not posted");
  });
}

function withFollower(calls: Partial<Network["services"]["follower"]>): Promise<Network> {
  const { services } = cluster.network;
  return Network.open({ ...services, follower: { ...services.follower, ...calls } });
}

test("takings count a sale once when reads overlap, and where older history is pruned (W6, R7)", async () => {
  const { network } = cluster;
  const stall = named("ferry").key;
  await posted((await new Wallet(network, named("frank"), memoryStore()).pay(stall, 5_20n)).id);
  await cluster.mine(70n);
  const tip = await network.tip();
  const takings = new Takings(network, stall, 1);
  await Promise.all([takings.read(tip), takings.read(tip)]);
  assert.equal((await takings.read(tip)).total, 5_20n);

  const pruned = () => Promise.reject(new KestrelError("pruned"));
  const getHistory: typeof network.services.follower.getHistory = async (call) =>
    call.cursor ? pruned() : { ...(await network.services.follower.getHistory(call)), cursor: "older" };
  assert.equal((await new Takings(await withFollower({ getHistory }), stall, 1).read(tip)).total, 5_20n);
  const lacking = new Takings(await withFollower({ getHistory, getStatement: pruned }), stall, 1);
  await assert.rejects(lacking.read(tip), { code: "pruned" });
});

test("the feed leaves a connection that is silent (W10)", async () => {
  let calls = 0;
  const network = await withFollower({
    async *watch(call, options) {
      if (calls++ > 0) yield* cluster.network.services.follower.watch(call, options);
      else await new Promise((resolve) => options!.signal!.addEventListener("abort", resolve));
    },
  });
  const feed = watch(network, [kiosk], { signal: AbortSignal.timeout(testTimeoutMs) });
  assert.equal((await feed.next()).done, false);
  await feed.return();
});

test("a refund that a vendor receives is not in his takings (V7)", async () => {
  const { network } = cluster;
  const vendor = named("frank");
  const { id } = await new Wallet(network, vendor, memoryStore()).pay(kiosk, 5_00n);
  await posted(id);
  await cluster.mine(70n);
  const { activity } = await readHistory(network, vendor.key, 1, await network.tip());
  const intent = await prepareRefund(network, activity[0]!);
  await posted((await new Wallet(network, named("kiosk"), memoryStore()).pay(vendor.key, 5_00n, intent)).id);
  assert.equal((await new Takings(network, vendor.key, 1).read(await network.tip())).total, 0n);
});
