// A base node whose line is longer than the client's first timeout.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { dialBaseNodes } from "../src/client/basenodes";
import { fromHex } from "../src/client/bytes";
import { decodeParams } from "../src/client/chain";
import { repository } from "./harness";

const firstTimeoutMs = 50;

test("timeouts grow until a slow base node gets to answer", async (t) => {
  const vectors = JSON.parse(readFileSync(`${repository}/docs/protocol-vectors.json`, "utf8"));
  const params = fromHex(vectors.genesis).subarray(18, 18 + 215);
  // It answers only callers who are willing to wait long enough, so the test does not depend on any real delay.
  const node = createServer((request, response) => {
    if (Number(request.headers["connect-timeout-ms"]) < 4 * firstTimeoutMs) return;
    const answer = request.url!.includes("GetChain")
      ? { params: Buffer.from(params).toString("base64") }
      : { opened: true };
    response.setHeader("Content-Type", "application/json");
    setTimeout(() => response.end(JSON.stringify(answer)), firstTimeoutMs);
  });
  await once(node.listen(0, "127.0.0.1"), "listening");
  t.after(() => node.close().closeAllConnections());

  const url = `http://127.0.0.1:${(node.address() as AddressInfo).port}`;
  const base = dialBaseNodes(decodeParams(params).chain, [url], firstTimeoutMs);
  await assert.rejects(base.getExit({}));
  let opened = false;
  for (let tries = 0; tries < 40 && !opened; tries++) {
    opened = (await base.getExit({}).catch(() => undefined))?.opened ?? false;
  }
  assert(opened, "the node never got to answer");
});
