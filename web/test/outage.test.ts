// What the pages say that she has, while the operator is dead (N1246).

import assert from "node:assert/strict";
import { afterEach, test } from "node:test";
import {
  addressOf,
  decimal,
  locate,
  memoryStore,
  readBalances,
  readMoneyFacts,
  Signer,
  sleep,
  Wallet,
} from "../src/client";
import { readSpending, settle } from "../src/client/spending";
import { lifetime, signRequest } from "../src/client/transactions";
import { Visitor } from "./browser";
import { browser, cluster, firstPhone, give, headline, isPosted, listPhones, sayOfPhones, typeWords } from "./exits";
import { eventually, named } from "./harness";

const kiosk = named("kiosk").key;
const device = (name: string) => new Wallet(cluster.network, named(name), memoryStore());

afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));

async function walletOf(name: string): Promise<Visitor> {
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(named(name));
  return rider;
}

async function pay(rider: Visitor, amount: string): Promise<void> {
  await rider.open(`/#pay=${addressOf(kiosk)}&amount=${amount}`);
  await rider.see(/You have \$.* to spend/);
  await rider.press(`Pay $${amount}`);
  await rider.see(/· (Confirmed|Posted)/);
}

async function spendableOnceFinal(rider: Visitor, final: string): Promise<string> {
  await cluster.mineUntil(async () => assert.equal(await rider.amount("Final"), final));
  return rider.amountOrDash("Spendable");
}

test("money that a move has sent here is shown once the move is called off", async () => {
  const { words, first } = await firstPhone();
  await give(first, 100_00n);
  const rider = await listPhones(words);
  await sayOfPhones(rider, "It is lost");
  const { gateway } = cluster.network.services;
  await eventually(async () => assert.equal((await gateway.getConfirmedAccount({ key: first.key })).balance, 0n));
  await eventually(async () => assert(await isPosted(first), "the burn is not posted"));
  await rider.press("Other phones");
  await typeWords(rider, words);
  await sayOfPhones(rider, "I still use it", "Done");
  for (const page of ["/", "/exit.html"]) {
    await rider.open(page);
    await rider.see(/\$100.00 (that )?is being withdrawn/);
    const { balance } = await cluster.network.rollupAccount(first.key);
    assert.equal(balance, 100_00n, "it was shown only once a base node had run the burn");
  }
});

test("a queued payment takes nothing if its order is paid, or its payee has no account (N1278)", async () => {
  const { network } = cluster;
  const payer = named("alice");
  const { balance } = await network.services.gateway.getConfirmedAccount({ key: payer.key });
  const { order } = await device("alice").pay(kiosk, 30_00n);
  await cluster.mineUntil(async () => assert(await isPosted(payer), "it is not posted"));
  const tip = await network.tip();
  const late = new Signer().key;
  for (const [to, nonce] of [
    [late, network.drawOrder(tip)],
    [kiosk, order! + 1n],
    [new Signer().key, network.drawOrder(tip)],
  ] as const) {
    const payment = { kind: "pay", to, amount: 30_00n, nonce, expiry: tip.height + lifetime, forced: true } as const;
    await network.submit(signRequest(network.params.chain, payer, payment));
  }
  await device("frank").topUp(1_00n, late); // which is behind her payment in the queue (N1394)
  const { spendable, leaving, promised } = locate(await readMoneyFacts(network, payer.key, await network.tip()));
  assert.deepEqual([spendable, leaving, promised], [balance - 30_00n, 0n, 0n]);
});

test("a payment that needed a top-up is not spendable once a reorg has taken the batches of both (N1278)", async (t) => {
  await cluster.mine(41n);
  const rider = await walletOf("ferry");
  await device("frank").topUp(10_00n, named("ferry").key);
  await cluster.mine(66n);
  await rider.seeAmount("Spendable", "$110.00");
  await pay(rider, "109.00");
  const paid = await walletOf("metro");
  const { balance } = await cluster.network.services.gateway.getConfirmedAccount({ key: named("metro").key });
  await device("kiosk").pay(named("metro").key, 10_00n);
  await paid.seeAmount("Spendable", `$${decimal(balance + 10_00n)}`);
  await pay(paid, decimal(balance + 9_00n));
  await paid.seeAmount("Posted", "$1.00");
  await cluster.console.setOperator({ running: false });
  t.after(async () => {
    await cluster.console.setOperator({ running: true });
    await cluster.mineUntil(async () => assert(await isPosted(named("ferry")), "it is not posted again"));
  });
  await cluster.console.reorg({ depth: 40n, drop: true });
  await rider.seeAmount("Posted", "$100.00");
  assert.equal(await rider.amountOrDash("Spendable"), "$1.00");
  assert.doesNotMatch(await headline(rider), /on its way/);

  await t.test("nor one that needed a payment to her (N1393)", async () => {
    await paid.seeAmount("Posted", `$${decimal(balance)}`);
    assert.equal(await paid.amountOrDash("Spendable"), "$1.00");
  });
});

test("no payment of another device is spendable when a batch has only some of them (N1367)", async (t) => {
  const { network } = cluster;
  const [payer, other] = [named("frank"), device("frank")];
  const { key } = payer;
  const look = async () => {
    const tip = await network.tip();
    const balances = await readBalances(network, key, tip);
    return { key, tip, balances, heardMs: Date.now(), entries: [], activity: [] };
  };
  const post = async (amount: bigint) => {
    let payment = await other.pay(kiosk, amount);
    // The last test has only just started the operator again.
    await eventually(async () => {
      if (payment.state !== "confirmed") payment = await other.sendAgain(payment.id);
      assert.equal(payment.state, "confirmed");
    });
    await eventually(async () => assert(await isPosted(payer), "it is not posted"));
  };
  const onChain = await eventually(async () => (await look()).balances.onChain ?? assert.fail("no posted balance"));
  await post(10_00n);
  const firstPosted = await cluster.height();
  await cluster.mine(10n); // so the reorg takes the second batch, though blocks come meanwhile
  await post(20_00n);

  // She last heard the operator when it had confirmed both, and the follower showed neither.
  const heard = await look();
  const before = await readSpending(network, { ...heard, balances: { ...heard.balances, onChain } });
  assert.equal(before.unposted?.amount, 30_00n);

  await cluster.console.setOperator({ running: false });
  t.after(async () => {
    await cluster.console.setOperator({ running: true });
    await cluster.mineUntil(async () => assert(await isPosted(payer), "it is not posted again"));
  });
  await cluster.console.reorg({ depth: (await cluster.height()) - firstPosted, drop: true });
  await eventually(async () => assert.equal((await look()).balances.posted, onChain.balance - 10_00n));
  const seen = await look();
  const { spendable } = settle(key, seen.tip, await readSpending(network, seen, before), []);
  assert.equal(spendable, onChain.balance - 30_00n);
});

test("with the operator dead", async (t) => {
  const { network } = cluster;
  await cluster.mine(41n);
  const [bob, carol, dave] = [await walletOf("bob"), await walletOf("carol"), await walletOf("dave")];

  // Bob leaves the page once the operator's balance has his payment, and before the follower's has.
  const unpaid = await (await bob.page.waitForResponse("**/GetAccount")).json();
  await bob.context.route("**/GetAccount", async (route) => {
    const account = await (await route.fetch()).json();
    await route.fulfill({ json: { ...account, posted: unpaid.posted } });
  });
  await pay(bob, "10.00");
  await bob.seeAmount("Confirmed", "$90.00");
  await bob.open("about:blank");
  await bob.context.unrouteAll({ behavior: "ignoreErrors" });
  await eventually(async () => assert(await isPosted(named("bob")), "it is not posted"));
  await cluster.mine(41n);

  await pay(carol, "30.00");
  await device("dave").pay(kiosk, 40_00n);
  await dave.see("−$40.00");
  await dave.seeAmount("Posted", "$60.00");
  await cluster.console.setOperator({ running: false });
  await cluster.console.reorg({ depth: 40n, drop: true });
  const seen = { reorg: [] as string[], exit: [] as string[] };

  await dave.seeAmount("Posted", "$100.00");
  seen.reorg.push(await dave.amountOrDash("Spendable"));
  await dave.context.route(/FollowerService/, (route) => route.abort());
  await dave.open("/");
  await dave.see("The operator is not answering");
  seen.reorg.push(await dave.amountOrDash("Spendable"));
  await dave.context.close();

  const tip = await network.tip();
  for (const amount of [30_00n, 80_00n]) {
    const payment = { kind: "pay", to: kiosk, amount, nonce: network.drawOrder(tip), forced: true } as const;
    await network.submit(
      signRequest(network.params.chain, named("erin"), { ...payment, expiry: tip.height + lifetime }),
    );
  }
  const erin = await walletOf("erin");
  await erin.open("/exit.html");
  await eventually(async () => assert.match(await headline(erin), /\$/));
  seen.exit.push(await erin.page.innerText(".hero .figure"));
  await carol.open("/exit.html");
  for (const rider of [erin, carol]) await rider.press("Get my money out");
  await sleep(3000); // for the first polls
  seen.exit.push(await erin.page.innerText(".hero .figure"));
  for (const rider of [erin, carol]) await cluster.mineUntil(() => rider.sees("Your money is out"));
  seen.exit.push(await erin.page.innerText(".hero .figure"));
  await erin.context.close();

  await device("frank").topUp(20_00n, named("carol").key);
  await device("frank").topUp(10_00n, named("bob").key);
  await Promise.all([carol.open("/"), bob.open("/")]);
  const [afterExit, afterTopUp] = [await spendableOnceFinal(carol, "$20.00"), await spendableOnceFinal(bob, "$100.00")];

  await t.test("another device's payment that a reorg took is not spendable", () =>
    assert.deepEqual(seen.reorg, ["$60.00", "$60.00"]),
  );
  await t.test("the exit page promises what the queue will leave her", () =>
    assert.deepEqual(seen.exit, ["$70.00", "$70.00", "$70.00"]),
  );
  await t.test("a payment that is no longer covered takes nothing of a top-up", () =>
    assert.equal(afterExit, "$20.00"),
  );
  await t.test("a top-up that equals her last payment is spendable", () => assert.equal(afterTopUp, "$100.00"));
  await cluster.console.setOperator({ running: true });
  await cluster.mineUntil(async () => {
    const ask = (name: string) => network.services.gateway.getConfirmedAccount({ key: named(name).key });
    const accounts = await Promise.all(["bob", "carol", "dave"].map(ask));
    assert.deepEqual(
      accounts.map(({ balance }) => balance),
      [100_00n, 20_00n, 60_00n],
    );
  });
});
