// A till that nobody pays for half an hour. It has a file of its own, since that takes many blocks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addressOf, memoryStore, parseOrder, Wallet } from "../src/client";
import { scan, Visitor } from "./browser";
import { browser, cluster } from "./exits";
import { eventually, named } from "./harness";

test("a till that has waited for long draws another order, and still takes the old one (N1273)", async () => {
  const kiosk = named("kiosk").key;
  const till = await Visitor.at(browser, cluster.report.web);
  await (await till.open(`/vendor.html#${addressOf(kiosk)}`)).getByLabel("Price").fill("0.50");
  const shown = async () => parseOrder(/order=(\w+)/.exec(await scan(till, "Payment link"))![1]!);
  const order = await shown();
  await cluster.mine(905n);
  await eventually(async () => assert.notEqual(await shown(), order));
  await new Wallet(cluster.network, named("bob"), memoryStore()).pay(kiosk, 50n, { order });
  await till.see("$0.50 has come for an earlier bill");
});
