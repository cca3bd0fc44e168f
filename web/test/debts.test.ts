// An office and a follower that lie together cannot have her pay one fare twice (J5).

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { checkDebts, type Debt, dialOffice, memoryStore, Network, Rides, Wallet } from "../src/client";
import { fromHex } from "../src/client/bytes";
import { Tier } from "../src/client/gen/kestrel/v1/common_pb";
import { OrderState } from "../src/client/gen/kestrel/v1/follower_pb";
import { newOrder } from "../src/client/orders";
import { amendsNumber } from "../src/client/refunds";
import { Cluster, eventually, named } from "./harness";

let cluster: Cluster;

before(async () => (cluster = await Cluster.start()));
after(() => cluster?.stop());

async function riderWithTicket(name: string) {
  const [signer, store] = [named(name), memoryStore()];
  const wallet = new Wallet(cluster.network, signer, store);
  const rides = new Rides(cluster.network, signer, store, dialOffice(cluster.report.web));
  await wallet.tend(await cluster.network.tip());
  await eventually(() => rides.hearAgency());
  const { ride } = await rides.show();
  const debt = async (): Promise<Debt> => {
    const repayOrder = newOrder(await cluster.height(), amendsNumber(ride.id));
    return { ...ride, timeMs: 0, repayOrder, repaying: false };
  };
  /** How many repayments she is offered, by a follower that knows of no payment. */
  async function offers(window: Partial<Awaited<ReturnType<Network["nonceWindow"]>>> = {}): Promise<number> {
    const { services } = cluster.network;
    const follower: typeof services.follower = {
      ...services.follower,
      getStatus: ({ ids = [] }) => services.follower.getStatus({ ids: ids.map(() => "00".repeat(32)) }),
      getOrder: async (call) => {
        const answer = await services.follower.getOrder(call);
        const denial = { state: OrderState.FORGOTTEN, tier: Tier.FINAL, paid: undefined };
        return { ...answer, orders: answer.orders.map((status) => ({ ...status, ...denial })) };
      },
      findPayments: async (call) => ({ ...(await services.follower.findPayments(call)), receipts: [] }),
      getHistory: async (call) => ({ ...(await services.follower.getHistory(call)), receipts: [] }),
    };
    const network = await Network.open({ ...services, follower });
    network.nonceWindow = async (key) => ({ ...(await cluster.network.nonceWindow(key)), ...window });
    const debts = await checkDebts(network, signer, [await debt()], []);
    return debts.filter(({ repaying }) => !repaying).length;
  }
  return { wallet, rides, ride, debt, offers };
}

async function riderWhoPaid(name: string) {
  const rider = await riderWithTicket(name);
  await eventually(() =>
    cluster.network.services.gateway.pay({ request: fromHex(rider.ride.encoded), attempt: 1n, protocol: 5 }),
  );
  assert.deepEqual(await rider.rides.newsOf(rider.ride.id), { paid: true });
  await cluster.mine(70n);
  return rider;
}

test("a fare that she has seen paid is not offered as a debt", async () => {
  const { offers } = await riderWhoPaid("alice");
  assert.equal(await offers(), 0);
});

/** More has run than a phone can read. */
const busy = { position: 1_000_000n };
/** Her account has forgotten all the orders up to the ticket's. */
const forgetful = async () => ({ gaps: [{ from: newOrder(await cluster.height(), 0n), to: 2n ** 64n - 1n }] });

test("nor is it on a phone that did not see that", async () => {
  const { offers } = await riderWhoPaid("carol");
  for (const window of [{}, busy, await forgetful()]) assert.equal(await offers(window), 0);
});

test("nor on a busy chain, once her account has forgotten its order", async () => {
  const { offers } = await riderWhoPaid("dave");
  assert.equal(await offers({ ...busy, ...(await forgetful()) }), 0);
});

test("a debt that she has repaid is not offered again under another order", async () => {
  const { wallet, ride, debt, offers } = await riderWithTicket("bob");
  const isFinal = async () => assert.deepEqual(await wallet.tend(await cluster.network.tip()), []);
  await wallet.pay(named("kiosk").key, 1n, { order: ride.nonce });
  await cluster.mineUntil(isFinal);
  assert.equal(await offers(), 1);
  await wallet.pay(ride.to, ride.amount, { order: (await debt()).repayOrder });
  await cluster.mineUntil(isFinal);
  assert.equal(await offers(), 0);
});
