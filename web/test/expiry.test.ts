// A request is called expired, and a bill unpayable, only when the base chain shows that nothing can pay it.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  addressOf,
  deepestReorg,
  Exit,
  formatOrder,
  KestrelError,
  memoryStore,
  Network,
  Signer,
  Transfers,
  Wallet,
} from "../src/client";
import { failWith, newBill } from "./bills";
import { Visitor } from "./browser";
import { browser, cluster, give } from "./exits";
import { eventually, named } from "./harness";

const kiosk = named("kiosk").key;

test("a bill that is older than an account which has exited is not left unknown, and a newer one is paid", async (t) => {
  const { network } = cluster;
  const signer = new Signer();
  const older = await newBill(cluster);
  await give(signer, 10_00n);
  const newer = await newBill(cluster);
  const wallet = () => new Wallet(network, signer, memoryStore());
  const exit = new Exit(network, signer, memoryStore());
  exit.begin();
  await cluster.mineUntil(async () => assert.equal((await exit.step())?.stage, "queue"));
  await assert.rejects(wallet().pay(kiosk, 3_20n, older), { code: "before_opening" });
  // A block can come between any two of its reads.
  const slow = Object.assign(await Network.open(network.services), {
    tip: async () => network.header((await cluster.height()) - 1n),
  });
  await assert.rejects(new Wallet(slow, signer, memoryStore()).pay(kiosk, 3_20n, older), { code: "before_opening" });
  await cluster.mineUntil(async () => assert.equal((await network.rollupAccount(signer.key)).balance, 0n));
  await give(signer, 8_00n);

  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(signer);
  await rider.open(`/#pay=${addressOf(kiosk)}&amount=3.20&order=${formatOrder(older.order)}`);
  await rider.see("Nothing was charged. This bill is older than your account");
  assert.equal((await wallet().pay(kiosk, 3_20n, newer)).state, "confirmed");
});

test("a top-up and a transfer have no verdict while a reorg can reach their last block", async () => {
  const { network } = cluster;
  await cluster.mineTo(deepestReorg);
  const expiry = (await cluster.height()) - 1n;
  const wallet = new Wallet(network, named("dave"), memoryStore());
  const transfers = new Transfers(network, named("dave"), memoryStore());
  assert.equal((await wallet.topUp(5_00n, undefined, { expiry })).state, "sending");
  assert.equal((await transfers.send(kiosk, 5_00n, { expiry })).state, "sending");
  await cluster.mineTo(expiry + deepestReorg);
  await eventually(async () => {
    await transfers.tend();
    const [topUp] = await wallet.tend(await network.tip());
    assert.deepEqual([topUp?.failure, transfers.list()[0]?.failure], ["expired", "expired"]);
  });
});

test("a payment that is forced too late has no verdict until the rollup's clock has passed its expiry", async () => {
  const { services } = cluster.network;
  const pay = () => Promise.reject(new KestrelError("unavailable"));
  const network = await Network.open({ ...services, gateway: { ...services.gateway, pay } });
  const wallet = new Wallet(network, named("erin"), memoryStore());
  const expiry = await cluster.height();
  const { id } = await wallet.pay(kiosk, 2_00n, { expiry });
  assert.equal((await wallet.sendAgain(id, true)).state, "sending");
  await cluster.mineUntil(async () => assert.equal((await wallet.tend(await network.tip()))[0]?.failure, "expired"));
  assert((await network.nonceWindow(named("erin").key)).clock > expiry, "it was called expired too soon");
});

test("the wallet's page does not pass on a base node's early word that a top-up has expired", async (t) => {
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(named("bob"));
  await rider.context.route("**/Submit", (route) => failWith(route, "expired"));
  await rider.press("Top up");
  await rider.page.getByLabel("Amount").fill("5");
  await rider.press("Top up $5.00");
  await rider.see(/Top-up · /);
  await rider.sees("Top-up · No answer");
  await rider.context.unrouteAll();
  await rider.page.getByRole("dialog").getByRole("button", { name: "Send again" }).click();
  await rider.see("Top-up · Arriving");
});
