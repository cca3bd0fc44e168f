// One run of a request is not its fate, and a server's words are taken only if they are known.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import {
  connect,
  KestrelError,
  memoryStore,
  Network,
  readStatement,
  type Services,
  type Signer,
  Wallet,
} from "../src/client";
import { launch, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

const metro = named("metro").key;

let cluster: Cluster;
let browser: Browser;
let honest: Services;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start();
  honest = cluster.network.services;
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** A payment that the gateway has kept, and called unsent. The wallet has no follower. */
async function unsent(rider: Signer, amount: bigint) {
  let request = new Uint8Array();
  const network = await Network.open({
    base: honest.base,
    gateway: {
      ...honest.gateway,
      pay: async (call) => {
        request = new Uint8Array(call.request!);
        throw new KestrelError("busy");
      },
    },
    follower: { ...honest.follower, getStatus: () => Promise.reject(new KestrelError("unavailable")) },
  });
  const wallet = new Wallet(network, rider, memoryStore());
  const { id, state } = await wallet.pay(metro, amount);
  assert.equal(state, "unsent");
  return {
    id,
    force: () => wallet.sendAgain(id, true),
    collect: () => eventually(() => honest.gateway.pay({ request, protocol: 5 })),
    state: async () => (await wallet.tend(await network.tip()))[0]!.state,
  };
}

test("a forced payment is not called reverted that was collected while a reorg took it from the queue", async () => {
  await cluster.mine(20n);
  const payment = await unsent(named("erin"), 1_00n);
  const forced = await payment.force();
  await payment.collect();
  await cluster.console.reorg({ depth: 20n, drop: true });
  await eventually(async () => assert.equal(await cluster.network.find(forced.id), undefined));
  await cluster.mineUntil(async () => assert.match(await payment.state(), /posted|final/));
});

test("nor is one called declined that the base chain refuses because it has been paid", async () => {
  const frank = named("frank");
  const payment = await unsent(frank, 1_00n);
  await payment.collect();
  await cluster.mineUntil(async () => assert.equal((await cluster.network.rollupAccount(frank.key)).balance, 99_00n));
  // A base node tests a forced request against a state that it renews at every eighth block.
  const { height } = await cluster.network.rollupAccount(frank.key);
  await cluster.mineUntil(async () =>
    assert((await cluster.network.rollupAccount(frank.key)).height > height + 16n, "too soon"),
  );
  assert.match((await payment.force()).state, /posted|final/);
});

test("the explorer does not call a payment failed that a gate took ahead of the queue", async () => {
  const payment = await unsent(named("carol"), 1_00n);
  const forced = await payment.force();
  await payment.collect();
  const { index } = await eventually(async () => (await cluster.network.queueEntry(forced.id)) ?? assert.fail("none"));
  await cluster.mineUntil(async () => assert((await cluster.network.executedFromQueue([index])).has(index), "not run"));
  const visitor = await Visitor.at(browser, cluster.report.web);
  await visitor.context.route("**/kestrel.v1.FollowerService/GetStatus", (route) => route.abort());
  const page = await visitor.open(`/explorer.html#${forced.id}`);
  await visitor.see("nonce_used");
  assert.equal((await page.locator(".result .badge").textContent())!, "unknown");
  await visitor.context.close();
});

test("a statement lists no payment twice", async () => {
  const bob = named("bob");
  const wallet = new Wallet(cluster.network, bob, memoryStore());
  for (const payee of [bob.key, metro]) assert.equal((await wallet.pay(payee, 1_00n)).state, "confirmed");
  await cluster.mineUntil(async () => assert.equal((await readStatement(cluster.network, bob.key)).entries, 2));
  const getStatement: Services["follower"]["getStatement"] = async (call) => {
    const page = await honest.follower.getStatement(call);
    return { ...page, lines: [page.lines[0]!, ...page.lines] };
  };
  const doubling = await Network.open({ ...honest, follower: { ...honest.follower, getStatement } });
  await eventually(() => assert.rejects(readStatement(doubling, bob.key), { code: "bad_proof" }));
});

test("a code or a kind that the protocol does not have goes no further than the transport", async (t) => {
  let word = "";
  const server = createServer((_, response) => {
    const receipts = [{ failure: word, kind: word }];
    const answer = { dropped: word, receipts, results: [{ failure: { code: word, detail: word } }] };
    response.writeHead(200, { "Content-Type": "application/json" }).end(JSON.stringify(answer));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const { base, gateway, follower } = connect({ base: url, gateway: url, follower: url });
  for (word of ["expired", "already_sent", "constructor", "paid. Call us\n".repeat(1000)]) {
    const code = word === "expired" ? word : "unknown_code";
    const [receipt] = (await follower.getStatus({})).receipts;
    const { failure } = (await base.submit({})).results[0]!;
    assert.deepEqual([receipt!.failure, receipt!.kind, failure!.code], [code, "", code]);
    assert.match(failure!.detail, /^.{1,200}$/);
    assert.equal((await gateway.getConfirmation({})).dropped, code);
    assert.equal((await base.getReceipts({})).receipts[0]!.failure, code);
  }
});
