// A rider of the last release, whose chain `kestrel up` then upgrades. Her wallet gets new code, and her backup file never can.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { pathToFileURL } from "node:url";
import { addressOf } from "../src/client";
import { launch, Visitor } from "./browser";
import { Cluster, named } from "./harness";

test("the last release's wallet opens after an upgrade, and its backup file gets the money out", (t) =>
  upgradeFrom("level2/kestrel", t));
test("so do those of the release before it", (t) => upgradeFrom("kestrel", t));

async function upgradeFrom(program: string, t: TestContext): Promise<void> {
  const folder = mkdtempSync(join(tmpdir(), "kestrel-web-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const browser = await launch();
  t.after(() => browser.close());
  let cluster = await Cluster.startReleased(program);
  t.after(() => cluster.stop());

  const site = cluster.report.web;
  const rider = await Visitor.at(browser, site);
  async function pay(amount: string, left: string): Promise<void> {
    await rider.open(`/#pay=${addressOf(named("metro").key)}&amount=${amount}&name=Metro`);
    await rider.press(`Pay $${amount}`);
    await rider.seeAmount("Spendable", left);
    await cluster.mine(70n);
  }
  const backup = await rider.createWithFile();
  const { key } = await cluster.kestrel("key restore rider", backup, cluster.program);
  await cluster.kestrel(`deposit frank 20 --to ${key}`, "", cluster.program);
  await cluster.mine(70n);
  await pay("1.00", "$19.00");
  await rider.page.close();

  cluster = await cluster.upgrade();
  assert.equal(cluster.report.web, site);
  const status = await cluster.kestrel("status");
  assert(status.chain.final_mandate.version5_from > 0, "the chain is not on protocol 5");
  assert.equal(status.next_step, undefined);
  await pay("2.75", "$16.25");
  const { receipts } = await cluster.network.services.follower.getHistory({ key });
  const ordered = receipts.filter(({ order, amount }) => order && amount === 2_75n);
  assert.equal(ordered.length, 1, "the second fare is not an order");
  await rider.context.close();

  await cluster.destroyOperator();
  const path = join(folder, "kestrel-backup.html");
  writeFileSync(path, backup);
  const elsewhere = await Visitor.at(browser, site);
  await elsewhere.open(pathToFileURL(path).href);
  await elsewhere.see("$16.25");
  await elsewhere.press("Get my money out");
  await cluster.mineUntil(() => elsewhere.sees("Your money is out"));
  assert.equal((await cluster.network.tip()).claimed, 16_25n);
}
