// The demo's wallet and gates, pressed as a newcomer would; and a gate page with no camera.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { desktop, launch, Visitor } from "./browser";
import { Cluster } from "./harness";

let cluster: Cluster;
let browser: Browser;
let visitor: Visitor;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--demo");
  visitor = await Visitor.at(browser, cluster.report.web, { viewport: desktop });
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

async function showAt(name: string): Promise<string | null> {
  const gate = visitor.page.getByRole("region", { name: `Gate ${name}` });
  await gate.getByText("Show your code").waitFor();
  await visitor.press(`Show the code at ${name}`);
  return gate.locator('.verdict:not([data-state="idle"])').getAttribute("data-state");
}

test("in the demo she rides, kills the operator, rides again, brings it back, and sees both fares paid", async () => {
  await visitor.open("/demo.html");
  await visitor.see("Works with no signal, and when the operator is down");
  assert.equal(await showAt("north"), "open");
  await visitor.see("Code accepted");
  assert.equal(await showAt("south"), "shut");
  await visitor.press("Next ride");
  await visitor.page.getByRole("img", { name: "Your ride code" }).waitFor();
  await visitor.press("Kill the operator");
  await visitor.see("The operator is dead");
  assert.equal(await showAt("north"), "open");
  await visitor.see("1 to settle");
  await visitor.check("demo");
  await visitor.press("Restart the operator");
  await visitor.see("Code accepted");
  await visitor.seeAmount("paid", "2 · $5.50");
  await visitor.seeAmount("Final", "$94.50");
  await visitor.press("Leave at central");
  await visitor.page.locator(".journeys li", { hasText: /North to Central−\$2\.00/ }).waitFor();
  await visitor.seeAmount("Balance", "$95.25");
});

test("a gate page says so if it has no camera, or no gate", async () => {
  await visitor.open("/gate.html");
  await visitor.see("Try the camera again");
  await visitor.check("gate-no-camera");
  await visitor.open("/gate.html#west");
  await visitor.see("This site has no gate of that name");
});
