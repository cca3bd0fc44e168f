// What is ready to spend once the operator is silent, if it had confirmed another device's payments (N1367).

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Header } from "../src/client";
import { type Debit, settle } from "../src/client/spending";
import { lifetime } from "../src/client/transactions";
import type { Entry } from "../src/client/transit";

const key = "hers";
/** The operator said 70 in block 200, when the chain had 100. */
const heard = { confirmed: 70n, amount: 30n, heardMs: 1000, height: 200n, clock: 135n, fork: 0n, counted: [] };

function queued(kind: Entry["kind"], amount: bigint, signedAt = 205n, from = key, to = key): Entry {
  return { id: kind, kind, from, to, amount, order: amount, height: 210n, expiry: signedAt + lifetime, timeMs: 0 };
}

const paidSince: Debit = { ...queued("pay", 5n, 200n, key, "shop"), word: "given", knownAt: 200n, signedMs: 2000 };

const cases = [
  { name: "none is posted", posted: 100n, spendable: 70n },
  { name: "some are posted", posted: 90n, spendable: 70n },
  { name: "a payment to her is posted, and hers is not", posted: 105n, spendable: 70n },
  { name: "she has paid since", posted: 90n, debits: [paidSince], spendable: 65n },
  { name: "a top-up has run", posted: 100n, entries: [queued("deposit", 10n)], spendable: 80n },
  { name: "a payment to her was forced", posted: 95n, entries: [queued("pay", 5n, 205n, "friend")], spendable: 75n },
  { name: "a new withdrawal was forced", posted: 75n, entries: [queued("burn", 15n)], spendable: 55n },
  { name: "one of them was forced", posted: 70n, entries: [queued("pay", 20n, 200n, key, "shop")], spendable: 70n },
  {
    name: "she left and came back",
    posted: 20n,
    entries: [queued("exit", 0n), queued("deposit", 20n)],
    spendable: 20n,
  },
  { name: "a later batch is posted", posted: 120n, batchClock: 137n, spendable: 120n },
];

for (const { name, posted, batchClock = 136n, entries = [], debits = [], spendable } of cases) {
  test(name, () => {
    const onChain = { height: 400n, hash: "", fork: 0n, clock: 210n, batchClock, balance: posted };
    const unposted = { ...heard, queue: { clock: 210n, entries } };
    assert.equal(
      settle(key, { height: 400n + lifetime, clock: 210n } as Header, { onChain, debits, unposted }, []).spendable,
      spendable,
    );
  });
}
