// Which nonce a request takes, by the table that the command line is tested against too.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { chooseBaseNonce, chooseNonce, isOnBase, type Purpose } from "../src/client/nonces";
import { named, repository } from "./harness";

interface Order {
  kind: Purpose["kind"];
  to: string;
  amount: number;
}

interface Case {
  name: string;
  earlier: (Order & { nonce: number; told: "taken" | "declined" })[];
  order: Order;
  next: number;
  nonce: number;
}

const { cases }: { cases: Case[] } = JSON.parse(readFileSync(join(repository, "docs/repeat-cases.json"), "utf8"));
const purposeOf = ({ kind, to, amount }: Order): Purpose => ({ kind, to: named(to).key, amount: BigInt(amount) });

for (const { name, earlier, order, next, nonce } of cases) {
  test(name, () => {
    const wanted = purposeOf(order);
    const items = earlier
      .map((item) => ({ ...purposeOf(item), nonce: BigInt(item.nonce), replaceable: item.told === "declined" }))
      .reverse();
    const chosen = isOnBase(wanted)
      ? chooseBaseNonce(wanted, items, BigInt(next))
      : chooseNonce(wanted, items, { clock: 0n, nextNonce: 0n, gaps: [] }, BigInt(next));
    assert.equal(chosen, BigInt(nonce));
  });
}
