// A till that nobody pays for half an hour. It has a file of its own, since that takes many blocks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { addressOf, memoryStore, Wallet } from "../src/client";
import { orderIn } from "./bills";
import { scan, Visitor } from "./browser";
import { browser, cluster } from "./exits";
import { named } from "./harness";

test("a till that has waited for long keeps its order until a price is typed, and still takes the old one (N1273)", async () => {
  const kiosk = named("kiosk").key;
  const till = await Visitor.at(browser, cluster.report.web);
  await (await till.open(`/vendor.html#${addressOf(kiosk)}`)).getByLabel("Price").fill("0.50");
  const shown = async () => orderIn(await scan(till, "Payment link"));
  const order = await shown();
  await cluster.mine(905n);
  await till.polled();
  assert.equal(await shown(), order, "a customer who is forcing this bill could be shown another");
  await till.page.getByLabel("Price").fill("0.70");
  assert.notEqual(await shown(), order);
  await new Wallet(cluster.network, named("bob"), memoryStore()).pay(kiosk, 50n, { order });
  await till.see("$0.50 has come for an earlier bill");
});
