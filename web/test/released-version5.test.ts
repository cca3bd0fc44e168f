// A saved exit page never gets new code. It must still get the money out once the chain has gone to version 5, and
// anyone can put in its rider's way a kind of request that it has never heard of. So must an old command line.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createHash, createPrivateKey, sign } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { pathToFileURL } from "node:url";
import { promisify } from "node:util";
import { parseAddress } from "../src/client";
import { launch, Visitor } from "./browser";
import { Cluster, named } from "./harness";

const run = promisify(execFile);
const hex = (text: string) => Buffer.from(text, "hex");
const u64 = (value: bigint) => hex(value.toString(16).padStart(16, "0"));

/** Frank's forced payment of one dollar, built from docs/protocol.md. */
function forcedPayment(chain: string, to: string, order: bigint): Uint8Array {
  const seed = createHash("sha256").update("kestrel development name frank").digest();
  const pkcs8 = Buffer.concat([hex("302e020100300506032b657004220420"), seed]);
  const numbers = [1_00n, 2n ** 63n + 32n * order, 43_200n].map(u64);
  const message = Buffer.concat([hex(chain), Buffer.of(12), hex(named("frank").key), hex(to), ...numbers]);
  return Buffer.concat([message, sign(null, message, createPrivateKey({ key: pkcs8, format: "der", type: "pkcs8" }))]);
}

test("the backup file and the command line of 8ffac259 exit from version 5", (t) => exitWith("level2/kestrel", t));
test("so do those of a67a205", (t) => exitWith("kestrel", t));

async function exitWith(program: string, t: TestContext): Promise<void> {
  const folder = mkdtempSync(join(tmpdir(), "kestrel-web-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const browser = await launch();
  t.after(() => browser.close());
  let cluster = await Cluster.startReleased(program);
  t.after(() => cluster.stop());
  const oldProgram = cluster.program;

  const rider = await Visitor.at(browser, cluster.report.web);
  const backup = await rider.createWithFile();
  await rider.context.close();
  const { key } = await cluster.kestrel("key restore rider", backup, cluster.program);
  await cluster.kestrel(`deposit frank 20 --to ${key}`, "", cluster.program);
  await cluster.mine(70n);

  cluster = await cluster.upgrade();
  await cluster.mineDuring(cluster.kestrel("appoint --upgrade"));
  await cluster.destroyOperator();
  const { base } = cluster.network.services;
  const { chain } = await base.getChain({});
  const transactions = [forcedPayment(chain, parseAddress(key), 0n), forcedPayment(chain, named("carol").key, 1n)];
  const { results } = await base.submit({ transactions });
  assert.deepEqual(
    results.map(({ failure }) => failure),
    [undefined, undefined],
  );

  const path = join(folder, "kestrel-backup.html");
  writeFileSync(path, backup);
  const elsewhere = await Visitor.at(browser, cluster.report.web);
  await elsewhere.open(pathToFileURL(path).href);
  await elsewhere.press("Get my money out");
  const exit = run(oldProgram, ["exit", "carol", "--base", cluster.report.base[0]!.api], {
    cwd: folder,
  });
  t.after(() => exit.child.kill());
  await cluster.mineDuring(exit);
  await cluster.mineUntil(() => elsewhere.sees("Your money is out"));
  assert.equal((await cluster.network.tip()).claimed, 21_00n + 101_00n);
}
