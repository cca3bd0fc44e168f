// A transfer with no answer is not sent again once another device has paid its payee (N1398). It needs no cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Header, KestrelError, memoryStore, type Network, Transfers } from "../src/client";
import { concat, u32, u64 } from "../src/client/bytes";
import type { StoredRequest } from "../src/client/outbox";
import { Replacements } from "../src/client/replaced";
import { signRequest } from "../src/client/transactions";
import { named } from "./harness";

/** The next block has the other device's transfer, and a node gives so many of its bytes in one call. */
async function countSendings(pieceSize: number): Promise<number> {
  const [chain, payer, to] = ["00".repeat(32), named("alice"), named("kiosk").key];
  const other = signRequest(chain, payer, { kind: "transfer", to, amount: 3_00n, nonce: 1n, expiry: 900n });
  const block = concat(u64(101n), new Uint8Array(360), u32(other.length), other);
  let [height, sendings] = [100n, 0];
  const network = {
    params: { chain },
    services: { base: { getBlock: async () => ({ block: block.subarray(0, pieceSize), size: BigInt(block.length) }) } },
    tip: async () => ({ height, fork: 0n }),
    find: async () => undefined,
    submit: () => (sendings++, Promise.reject(new KestrelError("outcome_unknown"))),
  };
  const transfers = new Transfers(network as unknown as Network, payer, memoryStore());
  await transfers.send(to, 3_00n, { mayBeReplaced: true });
  height++;
  await transfers.tend();
  return sendings;
}

test("where a phone can read the blocks", async () => assert.equal(await countSendings(1000), 1));

test("where they are too large", async () => assert.equal(await countSendings(400), 1));

test("a history that cannot be read rules nothing out", async () => {
  const follower = { getHistory: () => Promise.reject(new KestrelError("outcome_unknown")) };
  const replacements = new Replacements({ services: { follower } } as unknown as Network, named("alice").key);
  assert.equal(await replacements.find({ signedAt: 100n } as StoredRequest, [], { height: 100n } as Header), undefined);
});

test("unless no batch has been posted since", async () => {
  const follower = { getHistory: () => Promise.reject(new KestrelError("outcome_unknown")) };
  const base = { getBlock: async () => ({ block: concat(u64(101n), new Uint8Array(360)), size: 368n }) };
  const network = { services: { follower, base }, header: async () => ({ fork: 0n, batchNumber: 7n }) };
  const find = (batchNumber: bigint) =>
    new Replacements(network as unknown as Network, named("alice").key).find({ signedAt: 100n } as StoredRequest, [], {
      height: 101n,
      fork: 0n,
      batchNumber,
    } as Header);
  assert.deepEqual([await find(7n), await find(8n)], [false, undefined]);
});
