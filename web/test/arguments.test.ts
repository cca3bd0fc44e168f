// The client does what its arguments say (N1272).

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { addressOf, memoryStore, readBalances, readHistory, Takings, Transfers, Wallet } from "../src/client";
import { newBill } from "./bills";
import { Cluster, named } from "./harness";

const kiosk = named("kiosk").key;
const walletOf = (name: string) => new Wallet(cluster.network, named(name), memoryStore());
let cluster: Cluster;

before(async () => (cluster = await Cluster.start()));
after(() => cluster?.stop());

test("an intent's other fields change neither the amount, the payee nor the kind", async () => {
  const intent = async () => ({ ...(await newBill(cluster)), kind: "burn", to: named("bob").key, amount: 0n });
  const wallet = walletOf("alice");
  const sent = [
    await wallet.pay(kiosk, 5_00n, await intent()),
    await wallet.withdraw(5_00n, kiosk, await intent()),
    await wallet.topUp(5_00n, kiosk, { ...(await intent()), isBaseOrder: true }),
    await new Transfers(cluster.network, named("alice"), memoryStore()).send(kiosk, 5_00n, {
      ...(await intent()),
      isBaseOrder: true,
    }),
  ];
  assert.deepEqual(
    sent.map(({ kind, to, amount }) => [kind, to, amount]),
    ["pay", "burn", "deposit", "transfer"].map((kind) => [kind, kiosk, 5_00n]),
  );
});

test("the next try has the expiry that it is given", async () => {
  const store = memoryStore();
  const wallet = new Wallet(cluster.network, named("dave"), store);
  const expiry = (await cluster.height()) + 30_000n;
  await wallet.tryAgain((await wallet.pay(kiosk, 900_00n)).id, { expiry });
  assert.equal(wallet.records()[0]!.purchase.tries.at(-1)!.expiry, expiry);
});

test("an address, or a key in upper case, is read as the key", async () => {
  const { network } = cluster;
  const stall = named("ferry").key;
  await walletOf("carol").pay(stall, 3_00n);
  const read = async (key: string) => {
    const tip = await network.tip();
    assert.equal((await new Takings(network, key, 1).read(tip)).total, 3_00n);
    assert.equal((await readHistory(network, key, 10, tip)).activity.length, 1);
    assert.equal((await readBalances(network, key, tip)).posted, 103_00n);
  };
  await cluster.mineUntil(() => read(stall));
  for (const key of [addressOf(stall), stall.toUpperCase()]) await read(key);
});
