// The times and the first row of the vendor's files.

import assert from "node:assert/strict";
import { test } from "node:test";
import { dayLayout, statementLayout } from "../src/vendor/csv";

test("a day's times are the till's, and a statement's are in UTC", () => {
  for (const [zone, utc, local] of [
    ["Asia/Kolkata", "2027-01-04T20:00:09Z", "2027-01-05T01:30:09+05:30"],
    ["America/St_Johns", "2027-01-04T02:00:09Z", "2027-01-03T22:30:09-03:30"],
    ["Europe/London", "2027-03-28T00:59:59Z", "2027-03-28T00:59:59Z"],
    ["Europe/London", "2027-03-28T01:00:00Z", "2027-03-28T02:00:00+01:00"],
  ] as const) {
    process.env.TZ = zone;
    assert.deepEqual([statementLayout.time(Date.parse(utc)), dayLayout.time(Date.parse(utc))], [utc, local]);
  }
});

test("a day opens with the row that the command writes, and a statement with the last release's", () => {
  const statement = { height: 9n, openingHeight: 4n, opening: 1_00n, entries: 0, closing: 1_00n, pending: 0 };
  assert.deepEqual(dayLayout.head({ ...statement, fromZero: false, complete: false }), [
    ",4,opening balance,,,,1.00,,,",
  ]);
  assert.deepEqual(statementLayout.head({ ...statement, fromZero: false, complete: false }), [
    ",,brought forward,,,,1.00,,,",
  ]);
});
