// What the client makes of base nodes that have given up old receipts. The node here is a fake.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Params } from "../src/client/chain";
import { KestrelError, knownCode } from "../src/client/errors";
import { Network } from "../src/client/network";
import type { Services } from "../src/client/rpc";

test("a pruned receipt is missing, and does not take the others with it", async () => {
  const positions = [7n, 1n, 9n, 3n, 5n];
  for (let floor = 0n; floor <= 10n; floor++) {
    const answered = new Set<bigint>();
    const getReceipts = async (call: { positions: bigint[] }) => {
      if (call.positions.some((position) => position < floor)) throw new KestrelError(knownCode("pruned"));
      for (const position of call.positions) answered.add(position);
      return { receipts: call.positions.map(() => ({ request: new Uint8Array() })) };
    };
    const network = new Network({ base: { getReceipts } } as unknown as Services, {} as Params);
    const found = await network.executedAt(positions);
    for (const position of positions) {
      assert.equal(found.get(position), position < floor ? "missing" : undefined);
      assert.equal(answered.has(position), position >= floor);
    }
  }
});

test("nor does one above those that are kept, as a queued request's can be (R7)", async () => {
  const getReceipts = async ({ positions }: { positions: bigint[] }) => {
    if (positions.includes(3n)) throw new KestrelError(knownCode("pruned"));
    return { receipts: positions.map(() => ({ request: new Uint8Array() })) };
  };
  const network = new Network({ base: { getReceipts } } as unknown as Services, {} as Params);
  assert.deepEqual([...(await network.executedAt([1n, 2n, 3n, 4n, 5n]))], [[3n, "missing"]]);
});
