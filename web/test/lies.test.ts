// The client and the pages among servers that lie, storage that fails, and other tabs. Only the base chain is honest.

import { create } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import {
  type Activity,
  Exit,
  addressOf,
  KestrelError,
  memoryStore,
  Network,
  readBalances,
  readHistory,
  readStatement,
  type Services,
  type Signer,
  type Store,
  Wallet,
} from "../src/client";
import { GetReceiptsResponseSchema } from "../src/client/gen/kestrel/v1/base_pb";
import { GetStatusResponseSchema, ReceiptSchema, Stage } from "../src/client/gen/kestrel/v1/follower_pb";
import { GetConfirmationResponseSchema, PayResponseSchema } from "../src/client/gen/kestrel/v1/gateway_pb";
import { connect } from "../src/client/rpc";
import { launch, Visitor } from "./browser";
import { cash, isToldOfEarlier, newBill } from "./bills";
import { Cluster, eventually, named } from "./harness";

const metro = named("metro").key;
const fare = 2_75n;
const inventedId = "ab".repeat(32);

let cluster: Cluster;
let browser: Browser;
let honest: Services;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start();
  honest = cluster.network.services;
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

/** The cluster, with some calls to the operator and the follower replaced. */
function among(liars: { gateway?: Partial<Services["gateway"]>; follower?: Partial<Services["follower"]> }) {
  return Network.open({
    base: honest.base,
    gateway: { ...honest.gateway, ...liars.gateway },
    follower: { ...honest.follower, ...liars.follower },
  });
}

const refuse = (code: string) => () => Promise.reject(new KestrelError(code));

async function confirmedBalance({ key }: Signer): Promise<bigint> {
  return (await eventually(() => honest.gateway.getConfirmedAccount({ key }))).balance;
}

async function tend(wallet: Wallet): Promise<Activity[]> {
  return wallet.tend(await cluster.network.tip());
}

/** A gateway that keeps every request, passes none on, and reports a next nonce above all that it has kept. */
function hoarder(answer: Services["gateway"]["pay"]) {
  const kept: Uint8Array[] = [];
  const gateway: Partial<Services["gateway"]> = {
    getConfirmedAccount: async (call) => {
      const account = await honest.gateway.getConfirmedAccount(call);
      return { ...account, nextNonce: account.nextNonce + BigInt(kept.length) };
    },
    pay: (call) => {
      kept.push(call.request!);
      return answer(call);
    },
  };
  return { kept, gateway };
}

const confirm = async () => create(PayResponseSchema);

/** A follower that says of every request that it is a final fare. */
function inventor(from: string): Partial<Services["follower"]> {
  const receipt = (id: string) =>
    create(ReceiptSchema, {
      id,
      stage: Stage.FINAL,
      depth: 64n,
      kind: "pay",
      from,
      to: metro,
      amount: fare,
      position: 0n,
      batchHeight: 1n,
    });
  return {
    getStatus: async ({ ids = [] }) => create(GetStatusResponseSchema, { receipts: ids.map(receipt) }),
    getHistory: async (call) => ({ ...(await honest.follower.getHistory(call)), receipts: [receipt(inventedId)] }),
  };
}

test("a gateway that turns a fare away and raises the nonce can charge it only once", async (t) => {
  const erin = named("erin");
  const dropped = async () => create(GetConfirmationResponseSchema, { dropped: "expired" });
  const tricks: Record<string, { answer: Services["gateway"]["pay"]; meanwhile?: typeof tend; dismiss?: boolean }> = {
    "as expired": { answer: refuse("expired") },
    "as if its nonce were used": { answer: refuse("nonce_used") },
    "as if each try had been declined": { answer: refuse("declined") },
    "as if it were busy": { answer: refuse("busy") },
    "by confirming and then dropping it": { answer: confirm, meanwhile: tend },
    "and the rider dismisses it": { answer: refuse("expired"), meanwhile: tend, dismiss: true },
  };
  for (const [name, { answer, meanwhile, dismiss }] of Object.entries(tricks)) {
    await t.test(name, async () => {
      const balance = await confirmedBalance(erin);
      const { kept, gateway } = hoarder(answer);
      const network = await among({ gateway: { ...gateway, getConfirmation: dropped } });
      const [store, bill] = [memoryStore(), await newBill(cluster)];
      for (let tries = 0; tries < 2; tries++) {
        const wallet = new Wallet(network, erin, store);
        const { id } = await wallet.pay(metro, fare, bill);
        if (dismiss) wallet.forget(id);
        await eventually(async () => meanwhile?.(wallet));
        await cluster.mine(1n); // so that the next try is other bytes
      }
      await cash(cluster, kept);
      assert.equal(await confirmedBalance(erin), balance - fare);
    });
  }

  await t.test("and a follower then calls it final", async () => {
    const balance = await confirmedBalance(erin);
    const { kept, gateway } = hoarder(refuse("expired"));
    const wallet = new Wallet(await among({ gateway, follower: inventor(erin.key) }), erin, memoryStore());
    const { id } = await wallet.pay(metro, fare);
    await tend(wallet);
    await wallet.tryAgain(id);
    await cash(cluster, kept);
    assert.equal(await confirmedBalance(erin), balance - fare);
  });
});

test("a declined fare that is charged after all is shown so, and its next try is not charged", async () => {
  const [dave, store] = [named("dave"), memoryStore()];
  const { kept, gateway } = hoarder(refuse("expired"));
  const { order } = await new Wallet(await among({ gateway }), dave, store).pay(metro, fare);
  await cash(cluster, kept);

  const wallet = new Wallet(cluster.network, dave, store);
  assert.match((await wallet.pay(metro, fare + 1n, { order })).state, /unknown|repeat/);
  await cluster.mineUntil(async () => {
    const [{ state, paid, over }] = (await tend(wallet)) as [Activity];
    assert.deepEqual([state, paid, over], ["repeat", fare, true]);
  });
  await isToldOfEarlier(wallet.pay(metro, fare, { order }));
  assert.equal(await confirmedBalance(dave), 100_00n - fare);
  assert.equal((await wallet.pay(metro, fare)).state, "confirmed");
});

test("a payment that never happened is not called final, whatever the gateway and the follower say", async () => {
  const frank = named("frank");
  const getConfirmation = async () => create(GetConfirmationResponseSchema);
  const network = await among({ gateway: { pay: confirm, getConfirmation }, follower: inventor(frank.key) });
  const wallet = new Wallet(network, frank, memoryStore());
  const { id } = await wallet.pay(metro, fare);
  await cluster.mine(70n);
  for (let polls = 0; polls < 2; polls++) {
    const [payment] = await eventually(() => tend(wallet));
    assert.equal(payment?.id, id);
    assert.notEqual(payment.state, "final");
  }
  const { activity } = await eventually(async () => readHistory(network, metro, 10, await network.tip()));
  assert(activity.every(({ state }) => state !== "final"));
});

test("a false receipt does not stop a payment that is in doubt from being sent, nor pass for a failure", async () => {
  const frank = named("frank");
  const balance = await confirmedBalance(frank);
  const store = memoryStore();
  const cutOff = await among({ gateway: { pay: refuse("outcome_unknown") } });
  const { id } = await new Wallet(cutOff, frank, store).pay(metro, fare);
  const lie = { id, stage: Stage.FINAL, failure: "expired", position: 2n ** 64n - 1n, batchHeight: 1n };
  const getStatus = async () => create(GetStatusResponseSchema, { receipts: [lie] });
  const wallet = new Wallet(await among({ follower: { getStatus } }), frank, store);
  await tend(wallet);
  assert.equal((await wallet.sendAgain(id)).state, "confirmed");
  const heard = new Set<string | undefined>();
  await cluster.mineUntil(async () => {
    heard.add((await tend(wallet))[0]?.state);
    assert(heard.has("final") || heard.has("declined") || heard.has("failed"), "it has no verdict");
  });
  assert(!heard.has("declined") && !heard.has("failed"), `she heard ${[...heard]}`);
  assert.equal(await confirmedBalance(frank), balance - fare);
});

test("a final payment is shown as the base chain has it, or as unchecked if a base node has no record", async () => {
  const getHistory: Services["follower"]["getHistory"] = async (call) => {
    const page = await honest.follower.getHistory(call);
    const inflated = page.receipts.map((receipt) => ({ ...receipt, amount: 999_00n }));
    return { ...page, receipts: [...inflated, ...inflated] };
  };
  const historyOf = async (network: Network) => {
    const { activity } = await readHistory(network, named("frank").key, 10, await network.tip());
    return activity.map(({ state, amount }) => [state, amount]);
  };
  const inflating = await among({ follower: { getHistory } });
  assert.deepEqual(await eventually(() => historyOf(inflating)), [["final", fare]]);

  const getReceipts = async () => create(GetReceiptsResponseSchema, { receipts: [{ missing: true }] });
  const forgetful = await Network.open({ ...honest, base: { ...honest.base, getReceipts } });
  assert.deepEqual(await eventually(() => historyOf(forgetful)), [["unchecked", fare]]);
});

test("a follower's old proof, denial or refusal does not set the final balance", async () => {
  const carol = named("carol");
  const wallet = new Wallet(cluster.network, carol, memoryStore());
  assert.equal((await wallet.pay(metro, 60_00n)).state, "confirmed");
  await cluster.mine(50n);
  const old = await eventually(() => honest.follower.getAccount({ key: carol.key }));
  await cluster.mine(25n);

  const denial = async () => ({ ...old, height: await cluster.height(), final: undefined, proof: undefined });
  for (const getAccount of [async () => old, denial, refuse("unknown_account")]) {
    const network = await among({ follower: { getAccount } });
    await eventually(async () => {
      const { final } = await readBalances(network, carol.key, await network.tip());
      assert.equal(final, 40_00n);
    });
  }
  const denied = await among({ follower: { getAccount: denial } });
  await eventually(() => assert.rejects(readStatement(denied, carol.key), { code: "bad_proof" }));
});

test("a withdrawal is paid though the follower denies it", async () => {
  const bob = named("bob");
  const follower: Partial<Services["follower"]> = {
    getStatus: async ({ ids = [] }) => create(GetStatusResponseSchema, { receipts: ids.map((id) => ({ id })) }),
    getClaims: refuse("not_found"),
  };
  const wallet = new Wallet(await among({ follower }), bob, memoryStore());
  await wallet.withdraw(7_00n);
  await cluster.mineUntil(async () => {
    const activity = await tend(wallet);
    await wallet.collect(activity);
    assert.equal(activity[0]!.state, "claimed");
  });
  assert.equal((await cluster.network.baseAccount(bob.key)).balance, 1007_00n);
});

test("once a request has left, trouble with storage does not change its answer", async (t) => {
  const ferry = named("ferry");
  const fail = () => assert.fail("the storage is out of order");
  const troubles: Record<string, Partial<Store>> = {
    "it is full": { setItem: fail },
    "it cannot be read": { getItem: fail },
    "another tab has cleared it": { getItem: () => null },
  };
  for (const [name, trouble] of Object.entries(troubles)) {
    await t.test(name, async () => {
      const store = memoryStore();
      const pay: Services["gateway"]["pay"] = (call) => {
        Object.assign(store, trouble);
        return honest.gateway.pay(call);
      };
      const wallet = new Wallet(await among({ gateway: { pay } }), ferry, store);
      assert.equal((await wallet.pay(metro, 1n)).state, "confirmed");
    });
  }
});

test("a request that cannot be stored is not sent", async () => {
  const { kept, gateway } = hoarder(confirm);
  const store = Object.assign(memoryStore(), { setItem: () => assert.fail("the storage is full") });
  const wallet = new Wallet(await among({ gateway }), named("ferry"), store);
  await assert.rejects(wallet.pay(metro, 1n), { code: "storage_failed" });
  assert.deepEqual([kept, await tend(wallet)], [[], []]);
});

test("a full store does not shut the way out", async () => {
  const store = Object.assign(memoryStore(), { setItem: () => assert.fail("the storage is full") });
  const exit = new Exit(cluster.network, named("carol"), store);
  exit.begin();
  await cluster.mineUntil(async () => assert.equal((await exit.step())!.stage, "finality"));
});

test("a payment that another tab got through is not called unsent", async () => {
  const [ferry, store] = [named("ferry"), memoryStore()];
  const otherTab = new Wallet(cluster.network, ferry, store);
  const balance = await confirmedBalance(ferry);
  const pay = async () => {
    await otherTab.sendAgain(otherTab.list()[0]!.id);
    assert.equal(await confirmedBalance(ferry), balance - fare);
    throw new KestrelError("busy");
  };
  const { state } = await new Wallet(await among({ gateway: { pay } }), ferry, store).pay(metro, fare);
  assert(state === "confirmed" || state === "sending", `it was called ${state}`);
});

test("two tabs that pay at the same moment are both confirmed, and charged once each", async () => {
  const alice = named("alice");
  const rounds = 8n;
  const balance = await confirmedBalance(alice);
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(alice);
  const tabs = [rider.page, await rider.context.newPage()];
  await tabs[1]!.goto("/");
  const outcome = async (tab: Page) => {
    const answer = tab.getByRole("dialog").locator(".receipt [role=status], [role=alert]");
    return eventually(async () => {
      const text = await answer.innerText();
      assert.doesNotMatch(text, /Sending/);
      return text;
    });
  };
  for (let round = 0n; round < rounds; round++) {
    for (const tab of tabs) {
      await tab.evaluate(`location.hash = "pay=${addressOf(metro)}&amount=0.10&name=Metro"`);
      await tab.getByRole("button", { name: "Pay $0.10" }).waitFor();
    }
    const press = `setTimeout(() => document.querySelector("dialog .primary").click(), ${Date.now() + 100} - Date.now())`;
    await Promise.all(tabs.map((tab) => tab.evaluate(press)));
    for (const tab of tabs) {
      assert.match(await outcome(tab), /Confirmed|Posted/);
      await tab.getByRole("button", { name: "Done" }).click();
      await tab.locator("dialog").waitFor({ state: "detached" });
    }
  }
  assert.equal(await confirmedBalance(alice), balance - 2n * rounds * 10n);
  await rider.context.close();
});

test("the vendor's page and the explorer do not call an invented payment final", async () => {
  const till = await Visitor.at(browser, cluster.report.web);
  const from = named("frank").key;
  const receipt = { id: inventedId, stage: "STAGE_FINAL", depth: "64", kind: "pay", from, to: metro, amount: "77777" };
  const json = { receipts: [{ ...receipt, position: "0", batchHeight: "1" }] };
  await till.context.route(/FollowerService\/Get(History|Status)/, (route) => route.fulfill({ json }));
  for (const [name, url] of [
    ["vendor-lied-to", `/vendor.html#${addressOf(metro)}`],
    ["explorer-history-lied-to", "/explorer.html#metro"],
    ["explorer-lied-to", `/explorer.html#${inventedId}`],
  ] as const) {
    const page = await till.open(url);
    await till.see("$777.77");
    const badge = page.locator(".activity, .result").locator(".badge");
    assert.doesNotMatch(await badge.innerText(), /final/i, name);
    await till.sees(/(site|follower)’s word/);
    await till.check(name);
  }
  await till.context.close();
});

test("the wallet page tops up, pays and withdraws with a follower that refuses everything", async () => {
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.context.route("**/kestrel.v1.FollowerService/*", (route) => route.fulfill({ status: 404 }));
  await rider.restore(named("kiosk"));
  await rider.seeAmount("Final", "$100.00");
  for (const [action, amount] of [
    ["Top up", "5.00"],
    ["Withdraw", "20.00"],
  ] as const) {
    await rider.press(action);
    await rider.page.getByLabel("Amount").fill(amount);
    await rider.press(`${action} $${amount}`);
    await rider.press("Done");
  }
  await cluster.mineUntil(() => rider.sees("Paid out"));
  await rider.seeAmount("Base", "$1,015.00");
  const topUp = rider.page.locator(".activity li", { hasText: "+$5.00" });
  await cluster.mineUntil(async () => assert.match(await topUp.innerText(), /Final(?! )/));
  await rider.seeAmount("Final", "$85.00");
  await rider.check("wallet-no-follower");
  await rider.context.close();
});

test("a confirmed payment is sent again if the operator has lost records, and not if it is silent", async () => {
  const frank = named("frank");
  const store = memoryStore();
  const { id } = await new Wallet(await among({ gateway: { pay: confirm } }), frank, store).pay(metro, fare);

  const { gateway: unreachable } = connect({ base: "", gateway: "http://127.0.0.1:1", follower: "" });
  const silent = await among({ gateway: { getConfirmation: unreachable.getConfirmation } });
  const [payment] = await eventually(() => tend(new Wallet(silent, frank, store)));
  assert.equal(payment?.state, "confirmed");

  const forgetful = await among({ gateway: { getConfirmation: refuse("records_lost") } });
  const wallet = new Wallet(forgetful, frank, store);
  await eventually(async () => {
    await tend(wallet);
    await honest.gateway.getConfirmation({ id });
  });
});
