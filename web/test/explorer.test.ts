// The explorer in a browser: first on a quiet chain, where every figure can be foretold, and then as the demo.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Browser } from "playwright-core";
import { addressOf, finalityDepth } from "../src/client";
import { launch, Visitor } from "./browser";
import { Cluster, eventually, named } from "./harness";

let browser: Browser;
before(async () => void (browser = await launch()));
after(() => browser?.close());

/** Waits until the figure under a label reads as expected. */
function seeFigure({ page }: Visitor, label: string, expected: string | RegExp): Promise<void> {
  const figure = page.locator(`dt:text-is("${label}") + dd`);
  return eventually(async () => {
    const text = await figure.innerText();
    if (typeof expected === "string") assert.equal(text, expected, label);
    else assert.match(text, expected, label);
  });
}

async function pledgesHold({ page }: Visitor): Promise<void> {
  assert.deepEqual(await page.locator(".pledge[data-holds=false]").allInnerTexts(), []);
  assert.equal(await page.locator(".pledge[data-holds=true]").count(), 4);
}

describe("on a quiet chain", () => {
  let cluster: Cluster;
  before(async () => void (cluster = await Cluster.start("--float=100")));
  after(() => cluster?.stop());

  async function visit(origin = cluster.report.web): Promise<Visitor> {
    const visitor = await Visitor.at(browser, origin);
    await visitor.open("/explorer.html");
    await visitor.see("No money from nowhere");
    return visitor;
  }

  test("a deposit is followed into the queue, out by a reorg, and through a fallback (P1, P2, P3)", async () => {
    const visitor = await visit();
    await cluster.mine(10n);
    await seeFigure(visitor, "Locked", "$1,000.00");
    await seeFigure(visitor, "Next deadline", "None");
    await seeFigure(visitor, "Operator", "Up");

    const lost = await cluster.kestrel("deposit carol 25");
    await seeFigure(visitor, "Deposited, still in the queue", "$25.00");
    await seeFigure(visitor, "In posted balances", "$1,000.00");
    await cluster.console.reorg({ depth: 10n, drop: true });
    await seeFigure(visitor, "Reorgs", "1");
    await seeFigure(visitor, "Locked", "$1,000.00");
    assert.equal(await visitor.page.locator(".fork .orphan").count(), 10);
    await visitor.page.goto(`/explorer.html#${lost.id}`);
    await visitor.see("A reorg took the block that it was in");
    await visitor.check("explorer-reverted");

    await cluster.console.setOperator({ running: false });
    const kept = await cluster.kestrel("deposit carol 7");
    const height = (await cluster.network.find(kept.id))!;
    await seeFigure(visitor, "Operator", "Down");
    await visitor.see(`at block ${height + 192n}`);
    await cluster.mineTo(height + cluster.network.params.overdueAfter);
    await seeFigure(visitor, "In posted balances", "$1,007.00");
    await visitor.see("Fallback, by anyone");
    await visitor.see(/Longest wait: 14\d of 192 blocks/);
    await pledgesHold(visitor);
    await cluster.console.setOperator({ running: true });
    await seeFigure(visitor, "Operator", "Up");
  });

  test("search finds accounts and requests, by keyboard alone", async () => {
    const payment = await cluster.kestrel("pay dave erin 12.34");
    await cluster.mineUntil(async () => assert.equal((await cluster.kestrel(`status ${payment.id}`)).state, "final"));
    const visitor = await visit();
    const { keyboard } = visitor.page;
    const tabTo = async (selector: string) => {
      for (let presses = 0; (await visitor.page.locator(`${selector}:focus`).count()) === 0; presses++) {
        assert(presses < 40, `the keyboard does not reach ${selector}`);
        await keyboard.press("Tab");
      }
    };
    const search = async (text: string) => {
      await tabTo("input");
      await keyboard.press("ControlOrMeta+A");
      await keyboard.type(`${text}\n`);
    };
    await search("Erin");
    await seeFigure(visitor, "Final", "$112.34");
    await visitor.check("explorer-account");
    await tabTo(`a[href="#${payment.id}"]`);
    await keyboard.press("Enter");
    await seeFigure(visitor, "From", "dave");
    await visitor.see("Nothing can undo it");

    await search(addressOf(named("dave").key));
    await visitor.see("−$12.34");
    await search("ab".repeat(32));
    await visitor.see("knows nothing of it, nor does the operator");
    await search("<img src=x>");
    await visitor.see("neither an address");
    await visitor.check("explorer-nothing");
  });

  test("a follower's own explorer has no buttons", async () => {
    const visitor = await visit(`http://${cluster.report.followers[1]}`);
    assert.deepEqual(await visitor.page.getByRole("button").allInnerTexts(), ["Pause", "Search"]);
    await visitor.check("explorer-deployed");
  });

  test("each pledge turns to broken if the figures break it, and silence is owned up to", async () => {
    const visitor = await visit();
    await visitor.page.route("**/GetOverview", async (route) => {
      const json = await (await route.fetch({ postData: "{}" })).json();
      json.money.balances = String(BigInt(json.money.balances) + 1n);
      json.blocks.at(-1).postings = [{ poster: "sequencer", entries: "2", shortestWait: "63", longestWait: "193" }];
      json.forks = [{ number: "9", blocks: json.blocks.slice(-41) }];
      await route.fulfill({ json });
    });
    await cluster.mine(finalityDepth);
    await eventually(async () => assert.equal(await visitor.page.getByText("Broken:").count(), 4));
    await visitor.see("They differ by $0.01");
    await visitor.page.unrouteAll({ behavior: "wait" });
    await visitor.page.route("**/kestrel.v1.*/*", (route) => route.abort());
    await visitor.see("No follower answers");
    await seeFigure(visitor, "Operator", "Unknown");
    await visitor.sees("no news of its batches");
    assert.equal(await visitor.page.getByText("posting batches").count(), 0);
    await visitor.check("explorer-broken");
  });
});

test("in the demo, a newcomer presses the three buttons and every step is ticked off", async (t) => {
  const cluster = await Cluster.start("--demo");
  t.after(() => cluster.stop());
  const baseBalances = () =>
    Promise.all(["alice", "bob"].map(async (name) => (await cluster.network.baseAccount(named(name).key)).balance));
  const before = await baseBalances();
  const visitor = await Visitor.at(browser, cluster.report.web);
  const page = await visitor.open("/explorer.html");
  const ticked = (attack: string, steps: number) =>
    eventually(async () => assert.equal(await page.getByLabel(attack).locator("[data-done=true]").count(), steps));

  await seeFigure(visitor, "Payments a second", /^[1-9]/);
  await visitor.press("Reorg 40 blocks");
  await ticked("Rewrite the chain", 3);
  await visitor.check("explorer-reorg");
  await visitor.press("Censor Alice");
  await ticked("Shut a rider out", 2);
  await visitor.see("Fallback, by anyone");
  await seeFigure(visitor, "Operator", "Up");
  await visitor.press("Kill the operator");
  await seeFigure(visitor, "Operator", "Down");
  await visitor.see("No follower answers");
  for (const follower of cluster.report.followers) await assert.rejects(fetch(`http://${follower}/healthz`));
  await visitor.check("explorer-dead");
  await ticked("Shut a rider out", 5);
  await ticked("Pull the plug", 5);
  assert.deepEqual(
    await baseBalances(),
    before.map((balance) => balance + 5_00n),
    "P5",
  );
  await pledgesHold(visitor);

  // With no follower to serve it, the page still loads, and can bring them back.
  await page.reload();
  await visitor.see("Waiting for the first block");
  await visitor.press("Stop censoring");
  await visitor.press("Restart the operator");
  await seeFigure(visitor, "Operator", "Up");
  await seeFigure(visitor, "Payments a second", /^[1-9]/);
  await pledgesHold(visitor);
});
