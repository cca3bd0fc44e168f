// The copy of the pages that a browser keeps, against a site that changes. It needs no cluster.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname, join } from "node:path";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { launch, Visitor } from "./browser";
import { eventually, repository } from "./harness";

const dist = join(repository, "web/dist");
const vectors = JSON.parse(readFileSync(join(repository, "docs/protocol-vectors.json"), "utf8"));
const types: Record<string, string> = { ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml" };

const built = new Map<string, string | Buffer>(readdirSync(dist).map((name) => [name, readFileSync(join(dist, name))]));
const genesis = Buffer.from(vectors.genesis, "hex");
const params = genesis.subarray(18, 18 + 215).toString("base64"); // they follow the file's heading
built.set("config.json", JSON.stringify({ params, baseNodes: [] }));

/** What the site has now. For any other name it answers with a page of its own. */
let files = built;
const server = createServer((request, response) => {
  const name = request.url!.slice(1) || "index.html";
  const type = files.has(name) ? types[extname(name)] : undefined;
  response.writeHead(200, { "Content-Type": type ?? "text/html", "Cache-Control": "no-store" });
  response.end(files.get(name) ?? "This domain is for sale");
});

let browser: Browser;
let rider: Visitor;

before(async () => {
  await once(server.listen(0, "127.0.0.1"), "listening");
  browser = await launch();
  const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  rider = await Visitor.at(browser, origin, { serviceWorkers: "allow" });
  await rider.open("/");
  await rider.see("Create my wallet");
  await rider.page.evaluate("navigator.serviceWorker.ready.then(() => {})");
});
after(async () => {
  await browser?.close();
  server.close();
});

/** Has the browser look for a new build, and returns once that is installed or given up. */
async function update(): Promise<void> {
  await rider.page.evaluate(`(async () => {
    const registration = await navigator.serviceWorker.ready;
    await registration.update().catch(() => {});
    while (registration.installing) await new Promise((resolve) => setTimeout(resolve, 20));
  })()`);
}

/** A build whose wallet page has another title. */
function nextBuild(name = "Next"): Map<string, string | Buffer> {
  const digest = (text: string) => createHash("sha256").update(text).digest("base64");
  const page = `${built.get("index.html")}`;
  const nextPage = page.replace("<title>Wallet", `<title>${name} wallet`);
  const worker = `${built.get("worker.js")}`.replace(digest(page), digest(nextPage)).replace('version:"', `$&${name}-`);
  return new Map([...built, ["index.html", nextPage], ["worker.js", worker]]);
}

test("a site that now shows somebody else's page does not replace the wallet", async () => {
  files = new Map();
  await update();
  await rider.open("/");
  await rider.see("Create my wallet");
  await rider.open("/exit");
  await rider.see("There is no key in this browser");
});

test("a new build is not taken until all of it has arrived, and then it is", async () => {
  files = nextBuild();
  files.delete("wallet.js");
  await update();
  assert.equal(await rider.page.evaluate("navigator.serviceWorker.ready.then(({ waiting }) => waiting)"), null);
  await rider.open("/");
  assert.equal(await rider.page.title(), "Wallet · Kestrel");

  files = nextBuild();
  await eventually(async () => {
    await update();
    await rider.open("/"); // which first closes the page that holds on to the earlier build
    assert.equal(await rider.page.title(), "Next wallet · Kestrel");
  });
  files = new Map();
  await rider.open("/");
  await rider.see("Create my wallet");
});

test("a page that stays open finds a new build, and offers it once no form is open", async () => {
  await rider.context.clock.install();
  const page = await rider.open("/");
  const otherTab = await rider.context.newPage();
  await otherTab.goto("/");
  await rider.press("Restore from a backup");
  // A browser answers these in order, so the page has had its own answer, and has set its timer.
  await page.evaluate('navigator.serviceWorker.register("worker.js").then(() => {})');
  files = nextBuild("Third");
  await rider.context.clock.fastForward("15:00");
  const offer = page.getByText("A new version is ready");
  await offer.waitFor({ state: "attached" });
  assert(!(await offer.isVisible()), "a reload is offered under a form");
  await rider.press("Close");
  await rider.check("update");
  await rider.press("Reload");
  await eventually(async () => assert.equal(await page.title(), "Third wallet · Kestrel"));
  assert.equal(await otherTab.title(), "Next wallet · Kestrel");
});

test("a new wallet asks the browser to keep its key, and says so while that is refused", async () => {
  const warning = "This browser may erase your wallet";
  await rider.context.addInitScript(
    "StorageManager.prototype.persist = async () => (window.answer = 'agrees' in localStorage)",
  );
  await rider.create();
  await rider.see(warning);
  assert.equal(await rider.page.evaluate("localStorage.agrees = '', answer"), false);
  const page = await rider.open("/");
  await eventually(async () => assert.equal(await page.evaluate("answer"), true));
  assert.equal(await page.getByText(warning).count(), 0);
});

test("an iPhone's browser is told to install the wallet before there is a key", async () => {
  const iPhone = await Visitor.at(browser, new URL(rider.page.url()).origin, { hasTouch: true });
  await iPhone.context.addInitScript("navigator.standalone = location.hash === '#installed'");
  await iPhone.open("/");
  await iPhone.see("First add this page to your home screen");
  await iPhone.check("install-first");
  await iPhone.open("/#installed");
  await iPhone.see("Create my wallet");
  assert.equal(await iPhone.page.getByText("home screen").count(), 0);
});
