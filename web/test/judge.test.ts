// The cases that package fate passes in Go. It needs no cluster.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { judge } from "../src/client/judge";
import { repository } from "./harness";

interface Case {
  name: string;
  since: number;
  until: number | null;
  evidence: {
    source: string;
    check?: string;
    payments?: { id: number; height: number }[];
    none?: { from: number; through: number | null };
  }[];
  answer: { is: string; ids?: number[]; through?: number | null; proved?: boolean };
}

const heightOf = (height?: number | null) => BigInt(height ?? 2n ** 64n - 1n);
const { cases }: { cases: Case[] } = JSON.parse(
  readFileSync(join(repository, "internal/fate/testdata/cases.json"), "utf8"),
);

for (const { name, since, until, evidence, answer } of cases) {
  test(name, () => {
    const shown = evidence.map(({ source, check, payments, none }) => ({
      ofBase: source === "base",
      contradicted: check === "contradicted",
      none: none && { from: BigInt(none.from), through: heightOf(none.through) },
      payments: payments?.map(({ id, height }) => ({
        id: `${id}`,
        position: BigInt(id),
        batchHeight: BigInt(height),
        proved: check === "proved",
      })),
    }));
    const fate = judge({ from: BigInt(since), through: heightOf(until) }, shown);
    assert.equal(fate.is, answer.is);
    if (fate.is === "paid")
      assert.deepEqual([fate.all.map(({ id }) => Number(id)), fate.payment.proved], [answer.ids, answer.proved]);
    if (fate.is === "unpaid") assert.deepEqual([fate.through, fate.proved], [heightOf(answer.through), answer.proved]);
  });
}
