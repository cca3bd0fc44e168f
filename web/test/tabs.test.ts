// Tabs that share one store, with a real browser's locks and IndexedDB (N750).

import { build } from "esbuild";
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { launch, Visitor } from "./browser";
import { repository } from "./harness";

const tools = `
  import { Database } from "./src/ui/database";

  window.newTab = async () => {
    const tab = new Database();
    await tab.open();
    return tab;
  };
  /** No tab hears of another's write from now on, as when it is frozen. */
  window.silence = () => (BroadcastChannel.prototype.postMessage = () => {});
`;

let browser: Browser;
let script: string;

before(async () => {
  browser = await launch();
  const stdin = { contents: tools, resolveDir: join(repository, "web") };
  script = (await build({ stdin, bundle: true, write: false })).outputFiles[0]!.text;
});
after(() => browser?.close());

/** Runs the body of a function in a new profile, and returns its answer. */
async function inBrowser(body: string): Promise<unknown> {
  const visitor = await Visitor.at(browser, "http://localhost");
  await visitor.context.route("**", (route) => route.fulfill({ contentType: "text/html", body: "" }));
  const page = await visitor.open("/");
  await page.evaluate(script);
  return page.evaluate(`(async () => { ${body} })()`);
}

test("a turn sees the last write of the turn before, though no message has come", async () => {
  const seen = await inBrowser(`
    const [first, second] = [await newTab(), await newTab()];
    silence();
    const turn = await first.takeTurn("outbox");
    first.setItem("payment", "sending");
    await first.flush();
    first.setItem("payment", "confirmed");
    turn.end();
    const { isSure } = await second.takeTurn("outbox");
    return [isSure, second.getItem("payment")];
  `);
  assert.deepEqual(seen, [true, "confirmed"]);
});

test("a tab hears of another's write and removal", async () => {
  const seen = await inBrowser(`
    const [first, second] = [await newTab(), await newTab()];
    const seen = [];
    const heard = () => new Promise((resolve) => {
      const end = second.listen((name, before) => resolve(end(seen.push([name, before, second.getItem(name)]))));
    });
    first.setItem("payment", "sending");
    await heard();
    first.removeItem("payment");
    await heard();
    return seen;
  `);
  assert.deepEqual(seen, [
    ["payment", null, "sending"],
    ["payment", "sending", null],
  ]);
});

test("a read that is under way does not put the older write over the newer", async () => {
  const seen = await inBrowser(`
    const tab = await newTab();
    tab.setItem("payment", "sending");
    await tab.flush();
    const getAll = IDBObjectStore.prototype.getAll;
    IDBObjectStore.prototype.getAll = function () {
      IDBObjectStore.prototype.getAll = getAll;
      tab.setItem("payment", "confirmed");
      return getAll.call(this);
    };
    (await tab.takeTurn("outbox")).end();
    await tab.flush();
    return [tab.getItem("payment"), (await newTab()).getItem("payment")];
  `);
  assert.deepEqual(seen, ["confirmed", "confirmed"]);
});

test("a write that the disk refuses fails its flush, and the next flush makes it", async () => {
  const seen = await inBrowser(`
    const tab = await newTab();
    const put = IDBObjectStore.prototype.put;
    IDBObjectStore.prototype.put = function () { this.transaction.abort(); };
    tab.setItem("payment", "sending");
    const first = await tab.flush().then(() => "flushed", () => "failed");
    IDBObjectStore.prototype.put = put;
    await tab.flush();
    return [first, (await newTab()).getItem("payment")];
  `);
  assert.deepEqual(seen, ["failed", "sending"]);
});
