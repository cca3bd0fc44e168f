import assert from "node:assert/strict";
import { test } from "node:test";
import { KestrelError, knownCode, saysRecordsLost } from "../src/client/errors";

// B10. A node says outcome_unknown of any error that has no code.
test("a timeout is not taken for lost records", () => {
  assert.equal(saysRecordsLost(new KestrelError("outcome_unknown", "context deadline exceeded")), false);
  assert.equal(saysRecordsLost(new KestrelError(knownCode("records_lost"))), true);
});
