// How the client chooses among base nodes, and how long it waits for them. The nodes here are fakes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { dialBaseNodes } from "../src/client/basenodes";
import { fromHex } from "../src/client/bytes";
import { decodeParams } from "../src/client/chain";
import { repository } from "./harness";

const vectors = JSON.parse(readFileSync(`${repository}/docs/protocol-vectors.json`, "utf8"));
const params = fromHex(vectors.genesis).subarray(18, 18 + 215);
const { chain } = decodeParams(params);

/** Serves one answer to every call but GetChain, after a delay, and only to callers whose timeout is long enough. */
async function serve(t: TestContext, answer: object, { delayMs = 0, leastTimeoutMs = 0 } = {}): Promise<string> {
  const node = createServer((request, response) => {
    if (Number(request.headers["connect-timeout-ms"]) < leastTimeoutMs) return;
    const body = request.url!.includes("GetChain") ? { params: Buffer.from(params).toString("base64") } : answer;
    response.setHeader("Content-Type", "application/json");
    setTimeout(() => response.end(JSON.stringify(body)), delayMs);
  });
  await once(node.listen(0, "127.0.0.1"), "listening");
  t.after(() => node.close().closeAllConnections());
  return `http://127.0.0.1:${(node.address() as AddressInfo).port}`;
}

test("timeouts grow until a slow base node gets to answer", async (t) => {
  const firstTimeoutMs = 100;
  const slow = await serve(t, { opened: true }, { delayMs: firstTimeoutMs, leastTimeoutMs: 4 * firstTimeoutMs });
  const base = dialBaseNodes(chain, [slow], firstTimeoutMs);
  await assert.rejects(base.getExit({}));
  let opened = false;
  for (let tries = 0; tries < 40 && !opened; tries++) {
    const answer = await base.getExit({}).catch(() => undefined);
    opened = answer?.opened ?? false;
  }
  assert(opened, "the node never got to answer");
});

test("a receipt that one base node lacks is asked of another", async (t) => {
  const lacking = await serve(t, { receipts: [{ missing: true }] });
  const complete = await serve(t, { receipts: [{ batchHeight: "7" }] });
  t.mock.method(Math, "random", () => 0); // so that the first node is asked first
  const receiptFrom = async (urls: string[]) => {
    const { receipts } = await dialBaseNodes(chain, urls).getReceipts({ positions: [0n] });
    return receipts[0]!;
  };
  assert.equal((await receiptFrom([lacking, complete])).batchHeight, 7n);
  assert.equal((await receiptFrom([lacking])).missing, true);
});
