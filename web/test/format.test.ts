import assert from "node:assert/strict";
import { test } from "node:test";
import { decimal, duration, money, parseMoney } from "../src/ui/format";

test("money is exact at any size", () => {
  assert.deepEqual([0n, 5n, -275n, 123456789n].map(money), ["$0.00", "$0.05", "−$2.75", "$1,234,567.89"]);
  assert.equal(decimal(2n ** 63n - 1n), "92233720368547758.07");
});

test("an amount is read only if it can mean one thing", () => {
  assert.deepEqual(["3", "2.5", " $2.75 ", "2,75", ".5"].map(parseMoney), [300n, 250n, 275n, 275n, 50n]);
  for (const text of ["", ".", "-1", "1,000", "1.234", "1e3", "1 0", "0x10"])
    assert.equal(parseMoney(text), undefined, text);
});

test("waits read as time", () => {
  const texts = [200, 45_000, 128_000, 1_704_000, 3_599_000, 3_900_000].map(duration);
  assert.equal(texts.join(", ").replaceAll("\u00a0", " "), "1 s, 45 s, 2 min 8 s, 28 min, 1 h, 1 h 5 min");
});
