// W1: an amount of 0 never stands for another amount. It needs no cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { memoryStore, type Network, paymentLink, Transfers, Wallet } from "../src/client";
import { decodeRequest, everything } from "../src/client/transactions";
import { named } from "./harness";

const chain = "00".repeat(32);
const partner = named("bob").key;

test("no request of 0 is signed, and the whole balance is asked for by name", async () => {
  const sent: bigint[] = [];
  const pay = async (request: Uint8Array) => {
    sent.push(decodeRequest(chain, request).amount);
    return { position: 1n };
  };
  const network = {
    params: { chain, blockMs: 2000 },
    pay,
    tapHeight: async () => 100n,
    tip: async () => ({ height: 100n, settled: { burns: 0n } }),
    exitStatus: async () => ({ opened: true, turn: 0n }),
  } as unknown as Network;
  const wallet = new Wallet(network, named("alice"), memoryStore());
  const refusal = { code: "zero_amount" };
  await assert.rejects(wallet.withdraw(0n, partner), refusal);
  await assert.rejects(wallet.withdraw(0n), refusal);
  await assert.rejects(wallet.pay(partner, 0n), refusal);
  await assert.rejects(wallet.topUp(0n), refusal);
  await assert.rejects(wallet.ticket(partner, 0n), refusal);
  await assert.rejects(new Transfers(network, named("alice"), memoryStore()).send(partner, 0n), refusal);
  assert.deepEqual(sent, []);

  await wallet.withdraw("all", partner);
  assert.deepEqual(sent, [everything]);
});

test("a bill of 0 does not become a bill of any amount", () => {
  const link = (amount?: bigint) => paymentLink("https://example.org", { to: partner, amount });
  assert.throws(() => link(0n), { code: "zero_amount" });
  assert.throws(() => link(-1n), { code: "overflow" });
  assert.throws(() => link(0 as never), { code: "malformed" });
  assert.throws(() => paymentLink("https://example.org", { to: "abcd" }), { code: "bad_address" });
  assert.doesNotMatch(link(), /amount/);
});
