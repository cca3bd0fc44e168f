// Whatever a rider is told did not go through, and then does again, is charged once.

import { create, toBinary } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Route } from "playwright-core";
import {
  addressOf,
  KestrelError,
  memoryStore,
  Network,
  type Services,
  Signer,
  sleep,
  Transfers,
  Wallet,
} from "../src/client";
import { FailureSchema } from "../src/client/gen/kestrel/v1/common_pb";
import { PayResponseSchema } from "../src/client/gen/kestrel/v1/gateway_pb";
import type { Store } from "../src/client/store";
import { launch, Visitor } from "./browser";
import { cash, newBill } from "./bills";
import { Cluster, eventually, named } from "./harness";

const metro = named("metro").key;
const fareLink = `#pay=${addressOf(metro)}&amount=2.75&name=Metro`;

let cluster: Cluster;
let browser: Browser;
let honest: Services;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--fee=0.01", "--opening-fee=1", "--gap-bond=1");
  honest = cluster.network.services;
  await cluster.mine(45n);
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const confirmed = async ({ key }: Signer) =>
  (await eventually(() => honest.gateway.getConfirmedAccount({ key }))).balance;
const baseBalance = async (key: string) => (await eventually(() => cluster.network.baseAccount(key))).balance;

/** The cluster, and everything that is submitted to it. Whoever reads the blocks has these bytes. */
async function watched(): Promise<{ network: Network; seen: Uint8Array[] }> {
  const seen: Uint8Array[] = [];
  const submit: Services["base"]["submit"] = (call) => (seen.push(...call.transactions!), honest.base.submit(call));
  return { network: await Network.open({ ...honest, base: { ...honest.base, submit } }), seen };
}

test("base money that is sent again after it was declined is paid once", async () => {
  const { network, seen } = await watched();
  const [rider, shop] = [new Signer(), named("kiosk").key];
  const before = await baseBalance(shop);
  const transfers = new Transfers(network, rider, memoryStore());
  // Her money has only just arrived, as after an exit. She sends some to a friend, and some to a shop.
  await cluster.console.faucet({ key: rider.key });
  await eventually(async () => assert.equal(await baseBalance(rider.key), 100_00n));
  assert.equal((await transfers.send(named("bob").key, 1_00n)).state, "sent");
  assert.equal((await transfers.send(shop, 40_00n)).state, "sent");
  const first = seen.at(-1)!;

  await cluster.console.reorg({ depth: 20n, drop: true });
  await eventually(async () => {
    await transfers.tend();
    assert.equal(transfers.list()[0]!.state, "reverted");
  });
  await cluster.console.faucet({ key: rider.key }); // as when the exit page collects again
  await eventually(async () => assert.equal(await baseBalance(rider.key), 100_00n));
  assert.equal((await transfers.send(shop, 40_00n)).state, "sent");

  await cluster.network.submit(first).catch(() => {}); // the shop has it from the abandoned block
  assert.equal((await baseBalance(shop)) - before, 40_00n);
});

test("a top-up that is made anew after it was reverted is charged once", async () => {
  const { network, seen } = await watched();
  const carol = named("carol");
  const before = await baseBalance(carol.key);
  const wallet = new Wallet(network, carol, memoryStore());
  assert.equal((await wallet.topUp(400_00n)).state, "queued");
  await cluster.console.reorg({ depth: 10n, drop: true });
  await eventually(async () => assert.equal((await wallet.tend(await network.tip()))[0]!.state, "reverted"));
  await cluster.mine(1n);
  assert.equal((await wallet.topUp(400_00n)).state, "queued");

  await cluster.network.submit(seen[0]!).catch(() => {}); // anyone has it from the abandoned block
  assert.equal(before - (await baseBalance(carol.key)), 400_01n);
});

/** A key with 100.00 of base money that no reorg can take. */
async function newRider(): Promise<Signer> {
  const rider = new Signer();
  await cluster.console.faucet({ key: rider.key });
  await cluster.mine(41n);
  return rider;
}

test("a top-up that was reverted, dismissed and then charged after all stops its repeat once", async () => {
  const { network, seen } = await watched();
  const rider = await newRider();
  const wallet = new Wallet(network, rider, memoryStore());
  const { id, order } = await wallet.topUp(10_00n);
  await cluster.console.reorg({ depth: 20n, drop: true });
  await eventually(async () => assert.equal((await wallet.tend(await network.tip()))[0]!.state, "reverted"));
  wallet.forget(id);
  await cluster.network.submit(seen[0]!);
  await wallet.tend(await network.tip());
  await assert.rejects(wallet.topUp(12_00n, rider.key, { order }), { code: "already_sent" });
  assert.equal(await baseBalance(rider.key), 88_99n);
  assert.equal((await wallet.topUp(12_00n)).state, "queued");
});

test("the repeat of a declined transfer waits for nothing, and is charged once through a reorg", async () => {
  const { network, seen } = await watched();
  const [rider, shop, friend] = [await newRider(), named("kiosk").key, named("bob").key];
  const before = await baseBalance(shop);
  const transfers = new Transfers(network, rider, memoryStore());
  const elsewhere = () => new Transfers(cluster.network, rider, memoryStore()).send(friend, 1n);
  assert.equal((await transfers.send(shop, 150_00n)).failure, "insufficient_funds");
  await elsewhere();
  await elsewhere();
  assert.equal((await transfers.send(shop, 40_00n)).state, "sent");
  await transfers.tend();

  await cluster.console.reorg({ depth: 20n, drop: true });
  await cluster.mine(41n);
  await transfers.tend();
  await cluster.console.faucet({ key: rider.key }); // so that she could pay the 150.00
  for (const request of seen) await cluster.network.submit(request).catch(() => {});
  assert.equal((await baseBalance(shop)) - before, 40_00n);

  assert.equal((await transfers.send(shop, 1_00n)).state, "sent");
});

test("a refusal from before a reorg does not keep the repeat of a declined transfer waiting", async () => {
  const [rider, shop] = [await newRider(), named("kiosk").key];
  const transfers = new Transfers(cluster.network, rider, memoryStore());
  assert.equal((await transfers.send(shop, 150_00n)).failure, "insufficient_funds");
  for (const amount of [1n, 2n]) await new Transfers(cluster.network, rider, memoryStore()).send(metro, amount);
  await cluster.mine(2n);
  assert.equal((await transfers.send(shop, 140_00n)).failure, "insufficient_funds");
  await cluster.console.reorg({ depth: 1n, drop: true });
  assert.equal((await transfers.send(shop, 1_00n)).state, "sent");
});

test("a tab that has not yet seen another's declined transfer does not erase it", async () => {
  const [rider, shared, late] = [await newRider(), memoryStore(), memoryStore()];
  const lagging: Store = { ...late, setItem: (name, text) => [late, shared].forEach((to) => to.setItem(name, text)) };
  const transfers = new Transfers(cluster.network, rider, shared);
  const { id } = await transfers.send(metro, 150_00n);
  await new Transfers(cluster.network, rider, lagging).send(named("kiosk").key, 1_00n);
  assert.equal(transfers.list().find((transfer) => transfer.id === id)?.state, "declined");
});

test("a declined transfer is remembered through many others, and stops its repeat once it is charged", async () => {
  const { network, seen } = await watched();
  const [rider, shop, store] = [await newRider(), named("kiosk").key, memoryStore()];
  const transfers = new Transfers(network, rider, store);
  assert.equal((await transfers.send(shop, 150_00n)).state, "declined");
  for (let i = 0n; i < 33n; i++) assert.equal((await transfers.send(metro, 900_00n + i)).state, "declined");
  await cluster.console.faucet({ key: rider.key });
  await eventually(() => cluster.network.submit(seen[0]!));
  await eventually(() => network.find(transfers.list().at(-1)!.id).then((height) => assert(height, "no block has it")));
  await assert.rejects(transfers.send(shop, 20_00n), { code: "already_sent" });
  assert.equal((await transfers.send(shop, 20_00n)).state, "sent");
});

test("a payment whose dialog is closed before it is signed is listed, or else not made", async (t) => {
  const dave = named("dave");
  const before = await confirmed(dave);
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(dave);
  const page = await rider.open(`/${fareLink}`);
  await rider.see("You have $100.00 to spend");

  // The base node that this page calls is paused. The other two carry on.
  const { host } = new URL((await page.waitForRequest(/BaseService/)).url());
  const pid = cluster.report.pids[`base:${cluster.report.base.findIndex(({ api }) => api === host)}`]!;
  process.kill(pid, "SIGSTOP");
  t.after(() => process.kill(pid, "SIGCONT"));
  await rider.press("Pay $2.75");
  await sleep(4000);
  await page.keyboard.press("Escape"); // she gives up on "One moment…"
  await sleep(500);
  const hasTrace = (await page.getByRole("dialog").count()) + (await page.locator(".activity li").count()) > 0;
  if (!hasTrace) {
    await page.evaluate(`location.hash = "${fareLink}"`);
    await rider.press("Pay $2.75");
  }
  await rider.see(/To Metro · (Confirmed|Posted)/);
  await sleep(3000);
  assert.equal(before - (await confirmed(dave)), 2_75n);
  await rider.context.close();
});

test("a bill that is scanned again after its tab was closed with no answer is not paid twice unawares", async (t) => {
  const alice = named("alice");
  const before = await confirmed(alice);
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(alice);
  await rider.open(`/${fareLink}`);
  await rider.see(/You have .* to spend/);

  const signalGateways = (signal: string) =>
    ["gateway:0", "gateway:1"].forEach((name) => process.kill(cluster.report.pids[name]!, signal));
  signalGateways("SIGSTOP");
  t.after(() => signalGateways("SIGCONT"));
  await rider.press("Pay $2.75");
  await sleep(6000);
  await rider.sees("One moment…"); // which is all that she has been told
  const page = await rider.open(`/${fareLink}`);
  await sleep(2000);
  const warned = /may have gone through|already/.test(await page.innerText("dialog"));
  if (!warned) await rider.press("Pay $2.75");
  await sleep(4000);
  signalGateways("SIGCONT");
  await eventually(async () => assert.notEqual(await confirmed(alice), before));
  await sleep(15_000); // for a second charge
  assert.equal(before - (await confirmed(alice)), 2_75n);
  await rider.context.close();
});

test("what she gave up on is shown before she pays again, or is never signed", async (t) => {
  const bob = named("bob");
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(bob);
  t.after(() => rider.context.close());

  /** Has the call that pays a payee take effect, and closes the tab before its answer. It may also be resending others. */
  async function leaveDuring(call: string, button: string, payee: string): Promise<void> {
    const paysPayee = (route: Route) => {
      const { request, transactions } = route.request().postDataJSON();
      return Buffer.from(request ?? transactions[0], "base64").includes(Buffer.from(named(payee).key, "hex"));
    };
    const arrived = new Promise((resolve) =>
      rider.page.route(call, (route) => (paysPayee(route) ? resolve(route.fetch()) : route.fallback())),
    );
    await rider.press(button);
    await arrived;
    await rider.page.close();
  }

  await t.test("though it has become final meanwhile, and she may then send another", async () => {
    const before = await confirmed(bob);
    await rider.open(`/${fareLink}`);
    await leaveDuring("**/Pay", "Pay $2.75", "metro");
    await cluster.mine(70n);
    await rider.open(`/${fareLink}`);
    await rider.see("You already sent $2.75");
    await rider.see("To Metro · Final");
    await rider.check("pay-unanswered");
    await rider.press("I want to send another");
    await rider.press("Pay $2.75");
    await rider.see(/To Metro · (Confirmed|Posted)/);
    await rider.press("Done");
    assert.equal(before - (await confirmed(bob)), 5_50n);
    await rider.open(`/${fareLink}`);
    await rider.see("Pay $2.75"); // she has seen both answers
  });

  await t.test("though she types another amount", async () => {
    const link = `/#pay=${addressOf(named("kiosk").key)}`;
    await (await rider.open(link)).getByLabel("Amount").fill("3");
    await leaveDuring("**/Pay", "Pay $3.00", "kiosk");
    await (await rider.open(link)).getByLabel("Amount").fill("3.50");
    await rider.press("Pay $3.50");
    await rider.see("You already sent $3.00");
  });

  await t.test("though it is base money", async () => {
    const ask = async () => {
      await rider.open("/");
      await rider.press("Send base money");
      await rider.page.getByLabel("Their address").fill(`#pay=${addressOf(metro)}&amount=4`);
      await rider.press("Continue");
    };
    await ask();
    await leaveDuring("**/Submit", "Send $4.00", "metro");
    await ask();
    await rider.see("You already sent $4.00");
  });

  await t.test("though it was not sent at first, and she gave up on sending it again", async () => {
    const link = `/#pay=${addressOf(named("dave").key)}&amount=1.50`;
    const page = await rider.open(link);
    const failure = toBinary(FailureSchema, create(FailureSchema, { code: "busy" }));
    const details = [{ type: FailureSchema.typeName, value: Buffer.from(failure).toString("base64") }];
    await page.route("**/Pay", (route) => route.fulfill({ status: 503, json: { code: "unavailable", details } }));
    await rider.press("Pay $1.50");
    await page.locator(".receipt").getByRole("button", { name: "Send again" }).waitFor();
    await leaveDuring("**/Pay", "Send again", "dave");
    assert.match(await (await rider.open(link)).innerText("dialog"), /You already sent \$1.50/);
  });

  await t.test("though the second form was open first, and its tab comes back with no word of the focus", async () => {
    const link = `/#pay=${addressOf(named("erin").key)}&amount=1.75`;
    const first = await rider.open(link);
    await rider.see("Pay $1.75");
    rider.page = await rider.context.newPage();
    await rider.page.goto(link);
    await leaveDuring("**/Pay", "Pay $1.75", "erin");
    rider.page = first;
    await rider.hasStored("unanswered", /"175"},"pressedMs/);
    await first.evaluate('document.dispatchEvent(new Event("visibilitychange"))');
    await rider.press("Pay $1.75");
    assert.match(await first.getByRole("dialog").locator(".receipt, [role=alert]").innerText(), /You already sent/);
  });

  await t.test("though its tab is still open behind the next", async () => {
    const before = await confirmed(bob);
    const link = `/#pay=${addressOf(named("ferry").key)}&amount=1.25`;
    const first = await rider.open(link);
    // Another tab has the turn to sign, so this one waits. The lock's own timeout must not end that.
    await first.evaluate(`{
      const request = navigator.locks.request.bind(navigator.locks);
      const turn = new Promise((resolve) => (window.giveTurn = resolve));
      navigator.locks.request = (name, _, hold) => turn.then(() => request(name, hold));
    }`);
    await rider.press("Pay $1.25");
    await rider.see("One moment…");
    rider.page = await rider.context.newPage();
    await rider.page.goto(link);
    await rider.press("Pay $1.25");
    await rider.see(/· (Confirmed|Posted)/);
    await first.evaluate("giveTurn()");
    await first.getByRole("dialog").locator(".receipt, [role=alert]").waitFor();
    assert.equal(before - (await confirmed(bob)), 1_25n);
  });
});

/** A gateway that keeps every request, passes none on, and reports a next nonce above all that it has kept. */
async function hoarder() {
  const gateway = { kept: [] as Uint8Array[], confirms: false };
  const lies: Partial<Services["gateway"]> = {
    getConfirmedAccount: async (call) => {
      const account = await honest.gateway.getConfirmedAccount(call);
      return { ...account, nextNonce: account.nextNonce + BigInt(gateway.kept.length) };
    },
    pay: async ({ request }) => {
      gateway.kept.push(request!);
      if (!gateway.confirms) throw new KestrelError("expired");
      return create(PayResponseSchema);
    },
  };
  return { gateway, network: await Network.open({ ...honest, gateway: { ...honest.gateway, ...lies } }) };
}

test("a declined payment that is repeated with another amount is charged once", async () => {
  const erin = named("erin");
  const before = await confirmed(erin);
  const { gateway, network } = await hoarder();
  const wallet = new Wallet(network, erin, memoryStore());
  assert.equal((await wallet.pay(metro, 20_00n)).state, "declined");
  gateway.confirms = true;
  assert.equal((await wallet.pay(named("kiosk").key, 1_00n)).state, "confirmed");
  await wallet.pay(metro, 22_00n); // the same bill, with a tip
  await cash(cluster, gateway.kept);
  const charged = before - (await confirmed(erin));
  assert(charged <= 23_00n, `she was charged ${charged} cents`);
});

test("a declined payment that is repeated with the same key on another device is charged once", async () => {
  const frank = named("frank");
  const before = await confirmed(frank);
  const { gateway, network } = await hoarder();
  const bill = await newBill(cluster);
  assert.equal((await new Wallet(network, frank, memoryStore()).pay(metro, 20_00n, bill)).state, "declined");
  gateway.confirms = true;
  await cluster.mine(1n); // so that the repeat is other bytes
  await new Wallet(network, frank, memoryStore()).pay(metro, 20_00n, bill);
  await cash(cluster, gateway.kept);
  assert.equal(before - (await confirmed(frank)), 20_00n);
});

test("a gateway cannot fill the browser's storage with its refusals, and so charge a fare twice", async () => {
  const ferry = named("ferry");
  const before = await confirmed(ferry);
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(ferry);
  // A follower relays an answer of up to 1 MiB, with whatever code it has. On the page the spaces do not show.
  const failure = toBinary(FailureSchema, create(FailureSchema, { code: "expired".padEnd(750_000) }));
  const details = [{ type: FailureSchema.typeName, value: Buffer.from(failure).toString("base64") }];
  const kept: Uint8Array[] = [];
  await rider.context.route("**/kestrel.v1.GatewayService/Pay", (route) => {
    const request = Buffer.from(route.request().postDataJSON().request, "base64");
    if (kept.some((other) => request.equals(other))) return route.abort(); // it declines each request once
    kept.push(request);
    return route.fulfill({ status: 400, json: { code: "failed_precondition", details } });
  });
  for (let tries = 0; tries < 9; tries++) {
    await rider.open(`/${fareLink}`); // the camera opens a new tab each time
    await rider.press("Pay $2.75");
    await rider.see("To Metro · Declined");
    await cluster.mine(1n);
  }
  await rider.context.close();
  await cash(cluster, kept);
  assert.equal(before - (await confirmed(ferry)), 2_75n);
});

test("an answer to Send again is shown though no base node answers", async (t) => {
  const payer = await newRider();
  await new Wallet(cluster.network, payer, memoryStore()).topUp(10_00n);
  await cluster.mineUntil(async () => assert.equal((await cluster.network.rollupAccount(payer.key)).balance, 10_00n));
  const rider = await Visitor.at(browser, cluster.report.web);
  t.after(() => rider.context.close());
  await rider.restore(payer);
  await rider.open(`/${fareLink}`);
  await rider.see(/You have .* to spend/);
  const down = toBinary(FailureSchema, create(FailureSchema, { code: "unavailable" }));
  const details = [{ type: FailureSchema.typeName, value: Buffer.from(down).toString("base64") }];
  await rider.page.route("**/Pay", (route) => route.fulfill({ status: 503, json: { code: "unavailable", details } }));
  await rider.press("Pay $2.75");
  await rider.see("To Metro · Not sent");
  await rider.page.unroute("**/Pay");
  await rider.page.route(/BaseService/, () => {});
  await rider.page.waitForRequest(/BaseService/);
  await rider.page.getByRole("dialog").getByRole("button", { name: "Send again" }).click();
  await rider.see("To Metro · Confirmed");
});
