import assert from "node:assert/strict";
import { test } from "node:test";
import { Exit, memoryStore, type Signer } from "../src/client";
import { orderAfter } from "../src/client/orders";
import { everything, lifetime, signRequest } from "../src/client/transactions";
import { Cluster, eventually, named } from "./harness";

test("an exit takes her own withdrawal from behind more dust than it lists", async (t) => {
  const cluster = await Cluster.start();
  t.after(() => cluster.stop());
  const { network } = cluster;
  const alice = named("alice");
  let nonce = network.drawOrder(await network.tip());
  async function burn(signer: Signer, amount: bigint): Promise<void> {
    nonce = orderAfter(nonce);
    const order = { kind: "burn", to: alice.key, amount, nonce, expiry: lifetime } as const;
    const request = signRequest(network.params.chain, signer, order);
    await eventually(() => network.services.gateway.pay({ request, protocol: 5 }));
  }
  const { balance } = await eventually(() => network.services.gateway.getConfirmedAccount({ key: alice.key }));
  const before = await network.baseAccount(alice.key);
  const dust = network.params.fees.opening + 1n;
  for (let i = 0; i < 300; i++) await burn(named("bob"), dust);
  await burn(alice, everything);

  const exit = new Exit(network, alice, memoryStore());
  exit.begin();
  await cluster.mineUntil(async () => assert.equal((await exit.step())?.stage, "done"));
  const gained = (await network.baseAccount(alice.key)).balance - before.balance;
  assert(gained >= balance, `she has ${gained} of her ${balance} cents`);
});
