// "Get my money out" in a browser (P5). The followers post no fallbacks here, so any that appears is the page's.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { addressOf, deepestReorg, finalityDepth } from "../src/client";
import { launch, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

let cluster: Cluster;
let browser: Browser;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--no-fallbacks");
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

test("all the money comes out with the operator killed, through closed pages and two reorgs", async () => {
  const { network } = cluster;
  const bob = named("bob");
  const baseBalance = async () => (await eventually(() => network.baseAccount(bob.key))).balance;
  const before = await baseBalance();
  const rider = await Visitor.at(browser, cluster.report.web);
  const at = (step: string) => rider.page.locator("[aria-current=step]", { hasText: step }).waitFor();
  /** Waits until the queue holds exactly one entry, and returns its height. */
  const burnHeight = () =>
    eventually(async () => {
      const tip = await network.tip();
      const { entries } = await network.services.base.getQueue({ fromHeight: 1n, toHeight: tip.height });
      assert.equal(tip.queueLength, 1n);
      return Buffer.from(entries).readBigUInt64BE();
    });
  /** Waits until the page shows the time from the tip, wherever that is by now, to a block. */
  const seeCountdownTo = (goal: bigint) =>
    eventually(async () => {
      const seconds = 2n * (goal - (await network.tip()).height);
      const minutes = seconds < 60n ? "(?<!min\\s|\\d)" : "1\\smin ";
      assert.match(
        await rider.page.innerText("[aria-current=step]"),
        new RegExp(`${minutes}${seconds % 60n}\\ss left`),
      );
    });

  await rider.open("/exit.html");
  await rider.see("There is no key in this browser");
  await rider.check("exit-no-key");
  await rider.restore(bob);
  await cluster.mine(finalityDepth);
  await cluster.console.setOperator({ running: false });

  await rider.open("/exit.html");
  const services = new Set<string>();
  rider.context.on("request", (request) => {
    const service = /kestrel\.v1\.(\w+)/.exec(request.url())?.[1];
    if (service && request.frame().url().endsWith("exit.html")) services.add(service);
  });
  await rider.see("$100.00");
  await rider.see(/It takes 6\smin to 8\smin/);
  await rider.check("exit-before");
  assert.equal((await network.tip()).queueLength, 0n, "something was sent before the button was pressed");
  await rider.press("Get my money out");
  await at("Wait your turn");

  // A reorg takes the burn while the page is closed.
  await rider.page.close();
  await cluster.console.reorg({ depth: deepestReorg, drop: true });
  assert.equal((await network.tip()).queueLength, 0n);
  await rider.open("/exit.html");
  const entry = await burnHeight();
  await cluster.mineTo(entry + 90n);
  await seeCountdownTo(entry + network.params.overdueAfter);
  await rider.check("exit-waiting");

  // Nobody else will post the fallback.
  await rider.page.close();
  await cluster.mineTo(entry + network.params.overdueAfter + 1n);
  assert.equal((await network.tip()).processed, 0n);
  await rider.open("/exit.html");
  await rider.see("this page processed it");
  const processed = await network.processedAt(entry, await network.tip());
  assert(processed < entry + network.params.deadline, "it was left to the last call");
  await cluster.mine(20n);
  await seeCountdownTo(processed + finalityDepth);
  await rider.check("exit-fell-back");

  // The wallet page carries the exit on as well.
  await rider.page.close();
  await cluster.mineTo(processed + finalityDepth);
  assert.equal(await baseBalance(), before);
  await rider.open("/");
  await rider.see("Your money is on its way out");
  await rider.seeAmount("Base", "$1,100.00");
  await rider.check("wallet-exiting");

  // A reorg takes the claim.
  await rider.open("/exit.html");
  await at("Make sure that it stays");
  await rider.page.close();
  await cluster.console.reorg({ depth: deepestReorg, drop: true });
  assert.equal(await baseBalance(), before);
  await rider.open("/exit.html");
  const claimed = await eventually(async () => {
    const [height] = (await network.services.base.getPayouts({ burnIndexes: [0n] })).heights;
    // Without a message, Node.js parses the source to make one, which under tsx has taken over a minute.
    assert(height, "the burn is unpaid");
    return height;
  });
  await cluster.mineUntil(() => rider.sees("Your money is out"));
  assert((await cluster.height()) >= claimed + deepestReorg);
  await rider.check("exit-done");

  const tip = await network.tip();
  assert.equal(await baseBalance(), before + 100_00n);
  assert.deepEqual([tip.queueLength, tip.claimed], [1n, 100_00n]);
  assert.equal((await eventually(() => network.account(bob.key, tip))).final!.balance, 0n);
  assert.deepEqual([...services], ["BaseService"]);
  await rider.context.close();
});

// Whatever is in the queue is public. While an exit had a nonce, a gateway could name it as her next one.
test("a gateway's lie and one fare cannot void an exit (P9)", async () => {
  const { network } = cluster;
  const carol = named("carol");
  await cluster.console.setOperator({ running: true });
  await cluster.mineUntil(() => network.services.gateway.getConfirmedAccount({ key: carol.key }));
  const rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(carol);
  const fromHeight = await cluster.height();
  await rider.open("/exit.html");
  await rider.press("Get my money out");
  await rider.page.locator("[aria-current=step]", { hasText: "Wait your turn" }).waitFor();

  const { entries } = await network.services.base.getQueue({ fromHeight, toHeight: await cluster.height() });
  const nextNonce = Buffer.from(entries).readBigUInt64BE(8 + 1 + 33 + 33 + 8);
  await rider.context.route("**/GetConfirmedAccount", (route) =>
    route.fulfill({ json: { balance: "10000", nextNonce: `${nextNonce}` } }),
  );
  await rider.open(`/#pay=${addressOf(named("metro").key)}&amount=2.75&name=Metro`);
  await rider.press("Pay $2.75");
  await rider.see(/To Metro · (Confirmed|Posted)/);
  await rider.context.unrouteAll();

  await rider.open("/exit.html");
  await cluster.mineUntil(() => rider.sees("Your money is out"));
  await rider.sees("$97.25");
  assert.equal((await network.baseAccount(carol.key)).balance, 1000_00n + 97_25n);

  await rider.open("/");
  const row = rider.page.locator(".activity li", { hasText: "Exit" });
  await eventually(async () => assert.match(await row.innerText(), /97\.25[^]*Paid out/));
  await rider.check("wallet-after-exit");
  await rider.open("/explorer.html#carol");
  await rider.page.getByRole("link", { name: "Exit", exact: true }).click();
  await rider.see("The money is on the base chain");
  await rider.sees("$97.25");
  await rider.check("explorer-exit");
});
