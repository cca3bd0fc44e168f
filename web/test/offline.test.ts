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
function nextBuild(): Map<string, string | Buffer> {
  const digest = (text: string) => createHash("sha256").update(text).digest("base64");
  const page = `${built.get("index.html")}`;
  const nextPage = page.replace("<title>Wallet", "<title>Next wallet");
  const worker = `${built.get("worker.js")}`.replace(digest(page), digest(nextPage)).replace('version:"', "$&next-");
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
