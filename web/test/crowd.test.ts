// A crowd of wallets on one follower's relay. They pay while nodes fail, and then all leave at once with the
// operator dead. What each was told is checked against where the money ends up. KESTREL_CROWD sets how many.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { type Activity, connect, Exit, memoryStore, Network, Signer, sleep, Wallet } from "../src/client";
import { sum } from "../src/client/bytes";
import { Stage } from "../src/client/gen/kestrel/v1/follower_pb";
import { Cluster, eventually, named } from "./harness";

const size = Number(process.env.KESTREL_CROWD ?? 24);
const topUp = 80_00n;
const pauseMs = 500;
const riders = Array.from({ length: size }, () => ({
  signer: new Signer(),
  store: memoryStore(),
  /** The last that this rider heard of each payment. */
  told: new Map<string, Activity>(),
  confirmed: new Set<string>(),
}));
type Rider = (typeof riders)[number];

let cluster: Cluster;
let network: Network;

before(async () => {
  cluster = await Cluster.start("--no-fallbacks");
  const { web } = cluster.report;
  network = await Network.open(connect({ base: web, gateway: web, follower: web }));
});
after(() => cluster?.stop());

/** Every use makes a new wallet from the store, as reopening the page would. */
const walletOf = ({ signer, store }: Rider) => new Wallet(network, signer, store);
const everyone = (act: (rider: Rider) => Promise<unknown>) => Promise.all(riders.map(act));

function hear(rider: Rider, news: Activity[]): void {
  for (const item of news.filter(({ kind }) => kind === "pay")) {
    rider.told.set(item.id, item);
    if (item.state === "confirmed") rider.confirmed.add(item.id);
  }
}

/** Has every rider do something again and again, whatever it throws, for as long as the events take. */
async function meanwhile(act: (rider: Rider) => Promise<unknown>, events: () => Promise<void>): Promise<void> {
  let over = false;
  const acting = everyone(async (rider) => {
    while (!over) await Promise.all([act(rider).catch(() => {}), sleep(pauseMs)]);
  });
  await events().finally(() => (over = true));
  await acting;
}

/** She sends again whatever has had no answer. */
async function tend(rider: Rider): Promise<void> {
  const wallet = walletOf(rider);
  const rows = await wallet.tend(await network.tip());
  hear(rider, rows);
  for (const { id } of rows.filter(({ paused }) => paused)) hear(rider, [await wallet.sendAgain(id)]);
}

async function morePayments(): Promise<void> {
  const count = () => riders.reduce((total, rider) => total + rider.confirmed.size, 0);
  const wanted = count() + 2 * size;
  await eventually(async () => assert(count() >= wanted, "too few payments are confirmed"));
}

test("what wallets are told while nodes fail is what happens (P7, P8)", async (t) => {
  await everyone(async (rider) => {
    await eventually(() => cluster.console.faucet({ key: rider.signer.key }));
    await eventually(() => walletOf(rider).topUp(topUp));
  });
  await everyone((rider) =>
    eventually(async () => {
      await tend(rider);
      assert.equal(walletOf(rider).list()[0]!.state, "queued");
    }),
  );
  await cluster.mine(70n);

  const { pids } = cluster.report;
  const pay = async (rider: Rider) => {
    hear(rider, [await walletOf(rider).pay(named("ferry").key, BigInt(1 + rider.told.size), { isNew: true })]);
    await tend(rider);
  };
  await meanwhile(pay, async () => {
    await morePayments();
    for (const node of ["gateway:0", "gateway:1", "sequencer:0", "sequencer:1", "sequencer:2", "base:1"]) {
      process.kill(pids[node]!, "SIGSTOP");
      await morePayments().finally(() => process.kill(pids[node]!, "SIGCONT"));
    }
    await cluster.console.reorg({ depth: 20n, drop: true });
    await morePayments();
    await cluster.console.setOperator({ running: false });
    await sleep(6 * pauseMs);
    await cluster.console.setOperator({ running: true });
    await morePayments();
  });

  const unsettled = ({ state }: Activity) => !["final", "unsent"].includes(state);
  await meanwhile(tend, () =>
    cluster.mineUntil(async () =>
      assert.deepEqual(
        riders.flatMap(({ told }) => [...told.values()].filter(unsettled)),
        [],
      ),
    ),
  );
  for (const { told, confirmed } of riders) {
    const { receipts } = await eventually(() => network.services.follower.getStatus({ ids: [...told.keys()] }));
    for (const { id, stage, failure } of receipts) {
      const happened = stage === Stage.FINAL && !failure;
      assert.equal(happened, told.get(id)!.state === "final", id);
      assert(happened || !confirmed.has(id), `${id} was confirmed`);
    }
  }
  const states = riders.flatMap(({ told }) => [...told.values()].map(({ state }) => state));
  t.diagnostic(`${states.length} payments, of which ${states.filter((state) => state === "unsent").length} unsent`);
});

test("everyone gets out to the cent, with no operator and a reorg at every stage (P5)", async () => {
  await cluster.console.setOperator({ running: false });
  const exitOf = ({ signer, store }: Rider) => new Exit(network, signer, store);
  const allAt = (stage: string) => async () =>
    assert.deepEqual(new Set(riders.map((rider) => exitOf(rider).progress()!.stage)), new Set([stage]));
  const reorg = () => cluster.console.reorg({ depth: 40n, drop: true });
  const step = (rider: Rider) => exitOf(rider).step();

  riders.forEach((rider) => exitOf(rider).begin());
  await meanwhile(step, async () => {
    await eventually(allAt("queue"));
    await reorg();
    await eventually(async () => assert.equal((await network.tip()).queueLength, BigInt(2 * size)));
    await cluster.mine(network.params.overdueAfter);
    await eventually(allAt("finality"));
    await reorg();
    await eventually(async () => assert.equal((await network.tip()).processed, BigInt(2 * size)));
    await cluster.mine(64n);
    await eventually(allAt("deepen"));
    await reorg();
    await cluster.mineUntil(allAt("done"));
  });

  for (const rider of riders) {
    const spent = sum([...rider.told.values()].filter(({ state }) => state === "final").map(({ amount }) => amount));
    assert.equal(exitOf(rider).progress()!.amount, topUp - spent);
    assert.equal((await eventually(() => network.baseAccount(rider.signer.key))).balance, 100_00n - spent);
  }
});
