// `step` gives the same answers as the command line's, on the transcripts that both are held to. It needs no cluster.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { draw, guessHeight } from "../src/client/draw";
import { newOrder, orderAfter } from "../src/client/orders";
import { type Event, type Purchase, step } from "../src/client/purchase";
import { repository } from "./harness";

interface Transcript {
  name: string;
  start: Purchase;
  steps: { event: Event; action: string; after: Purchase }[];
}

const kinds = ["", "pay", "burn", "transfer", "deposit"];

function revive(name: string, value: unknown): unknown {
  if (typeof value !== "number" || name === "sent") return value;
  return name === "kind" ? kinds[value] : BigInt(value);
}

/** The file leaves out zero values, as Go writes it. */
const wholePurchase = (p: Partial<Purchase>) => ({ tries: [], next: 0n, ...p }) as Purchase;
const wholeEvent = (event: Event & { hand_out?: boolean }) =>
  Object.assign({ sent: 0, height: 0n, expiry: 0n, handOut: event.hand_out }, event);
const comparable = (p: Purchase): unknown =>
  JSON.parse(JSON.stringify(p, (_, value) => (typeof value === "bigint" ? `${value}` : value || undefined)));

test("every transcript is followed to the letter", () => {
  const text = readFileSync(join(repository, "docs/purchase-cases.json"), "utf8");
  const { transcripts }: { transcripts: Transcript[] } = JSON.parse(text, revive);
  assert(transcripts.length > 300, "the file has lost its cases");
  for (const { name, start, steps } of transcripts) {
    let purchase = wholePurchase(start);
    for (const [i, { event, action, after }] of steps.entries()) {
      const before = comparable(purchase);
      const [next, got] = step(purchase, wholeEvent(event));
      assert.deepEqual([comparable(next), got], [comparable(wholePurchase(after)), action], `${name}, step ${i}`);
      assert.deepEqual(comparable(purchase), before, `${name}, step ${i} changed its argument`);
      purchase = next;
    }
  }
});

test("a wallet counts on from its draw while it can", () => {
  const last = newOrder(1000n, 5n);
  const drawn = (facts: object) => draw({ last, height: 1010n, opening: 0n, random: 77n, ...facts });
  assert.equal(drawn({}), orderAfter(last));
  assert.equal(drawn({ last: undefined }), newOrder(1010n, 77n), "at a start");
  assert.equal(drawn({ height: 22_600n }), newOrder(22_600n, 77n), "half a day later");
  assert.equal(drawn({ opening: 1050n }), newOrder(1050n, 77n), "before her account opens");
  assert.equal(drawn({ height: 900n }), newOrder(900n, 77n), "after a height that was false");
});

test("with no network the height trails the clock, and never goes back", () => {
  const guesses = [-5000, 0, 200_000, 260_000].map((sinceMs) => guessHeight(1000n, sinceMs, 2000, 100n));
  assert.deepEqual(guesses, [1000n, 1000n, 1000n, 1030n]);
});
