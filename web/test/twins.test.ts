// The tables of cases that hold this client and the command line to the same rules. It needs no cluster.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { expiryInHerTurn } from "../src/client/turns";
import { repository } from "./harness";

function readCases<Case>(path: string): (Case & { name: string; want: unknown })[] {
  const text = readFileSync(join(repository, path), "utf8");
  return JSON.parse(text, (_, value) => (typeof value === "number" ? BigInt(value) : value));
}

test("the payee's refund expires in her turn (N771)", () => {
  for (const c of readCases<{ expiry: bigint; clock: bigint; tip: bigint }>("internal/amends/testdata/turns.json")) {
    assert.equal(expiryInHerTurn(c.expiry, c.clock, c.tip) ?? 0n, c.want, c.name);
  }
});
