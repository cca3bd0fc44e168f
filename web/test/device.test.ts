// What the browser keeps on the device: the pages, and a locked key. It needs no cluster.

import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, statSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { extname, join } from "node:path";
import { after, before, test, type TestContext } from "node:test";
import { Seed, sleep } from "../src/client";
import { launch, plugInPasskey, Visitor } from "./browser";
import { eventually, repository } from "./harness";

const dist = join(repository, "web/dist");
const vectors = JSON.parse(readFileSync(join(repository, "docs/protocol-vectors.json"), "utf8"));
const types: Record<string, string> = { ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml" };

const built = new Map<string, string | Buffer>(readdirSync(dist).map((name) => [name, readFileSync(join(dist, name))]));
const params = Buffer.from(vectors.genesis, "hex").toString("base64", 18, 18 + 215);
built.set("config.json", JSON.stringify({ params, baseNodes: [], accounts: {} }));

let files = built;
/** While this is set, the site is slow to send one file. */
let slow: { asked: () => void; released: Promise<unknown> } | undefined;
/** Where the site's address leads, if not to the wallet. */
let home: string | undefined;
const server = createServer(async (request, response) => {
  if (request.url === "/" && home) return void response.writeHead(302, { Location: home }).end();
  const name = request.url!.slice(1) || "index.html";
  if (name === "recover.html" && slow) await (slow.asked(), slow.released);
  const type = files.has(name) ? types[extname(name)] : undefined;
  response.writeHead(200, { "Content-Type": type ?? "text/html", "Cache-Control": "no-store" });
  response.end(files.get(name) ?? "This domain is for sale");
});
let origin: string;

before(async () => {
  await once(server.listen(0, "127.0.0.1"), "listening");
  origin = `http://localhost:${(server.address() as AddressInfo).port}`;
});
after(() => void server.close());

/** A browser with a folder of its own, and a way to find which of its files hold a secret once it has closed. */
async function withDisk(t: TestContext) {
  const profile = mkdtempSync(join(tmpdir(), "kestrel-profile-"));
  const rider = await Visitor.withProfile(profile, origin);
  t.after(async () => {
    await rider.context.close(); // first, since a running browser keeps writing there
    rmSync(profile, { recursive: true, force: true, maxRetries: 5 });
  });
  const holdersOf = (secret: string) =>
    readdirSync(profile, { recursive: true, encoding: "utf8" }).filter((name) => {
      const path = join(profile, name);
      return statSync(path, { throwIfNoEntry: false })?.isFile() && readFileSync(path).includes(secret);
    });
  return { rider, holdersOf };
}

test("a wallet that is locked from the start never has its key on the disk in the clear", async (t) => {
  const { rider, holdersOf } = await withDisk(t);
  const words = await rider.seeNewWords();
  const signer = await (await Seed.fromWords(words)).phone(0);
  await plugInPasskey(rider);
  // Some password managers give the secret as a plain array.
  await rider.page.evaluate(`{
    const results = PublicKeyCredential.prototype.getClientExtensionResults;
    PublicKeyCredential.prototype.getClientExtensionResults = function () {
      const { prf } = results.call(this);
      return { prf: { ...prf, results: prf.results && { first: [...new Uint8Array(prf.results.first)] } } };
    };
  }`);
  await rider.press("I have my backup");
  await rider.page.getByLabel("Type your words").fill(words);
  await rider.unlocked();
  await rider.page.getByLabel("Lock it with a passkey").check();
  await rider.press("Open my wallet");
  await rider.press("Unlock");
  await rider.see("asks for your passkey");
  await rider.context.close();
  assert.notDeepEqual(holdersOf(signer.key), [], "nothing has reached the disk");
  assert.deepEqual(holdersOf(signer.secret()), []);
});

test("a build that takes over does not delete the next one, which is still arriving", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const rider = await Visitor.at(browser, origin, { serviceWorkers: "allow" });
  const publish = (name: string) =>
    (files = new Map([...built, ["worker.js", `${built.get("worker.js")}`.replace('version:"', `$&${name}-`)]]));
  const registration = (code: string) => rider.page.evaluate(`navigator.serviceWorker.ready.then((it) => ${code})`);
  await rider.create();
  await registration("0");
  await rider.open("/");

  // The second build arrives while her tab is open, and is made to wait for it to close.
  publish("second");
  files.set("worker.js", `${files.get("worker.js")}`.replace("skipWaiting()", "0"));
  await registration("it.update().then(() => {})");
  await eventually(async () => assert(await registration("Boolean(it.waiting)"), "no build is waiting"));
  // The third is on its way when she closes the tab.
  publish("third");
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  const asked = new Promise<void>((resolve) => (slow = { asked: resolve, released }));
  await registration("it.update().then(() => {})");
  await asked;
  await rider.open("about:blank");
  await sleep(3000);
  release();
  await sleep(3000);

  await rider.open("/");
  await rider.see("This wallet opens with no signal");
  files = new Map();
  await rider.open("/");
  await rider.see(/Ready to spend|This domain is for sale/);
  await rider.sees("Ready to spend");
});

test("with site data blocked, each page says so or works", async (t) => {
  files = built;
  const browser = await launch();
  t.after(() => browser.close());
  const rider = await Visitor.at(browser, origin);
  const deny = '{ get() { throw new DOMException("Access is denied", "SecurityError"); } }';
  await rider.context.addInitScript(`Object.defineProperty(window, "localStorage", ${deny});
    Object.defineProperty(window, "indexedDB", ${deny});
    Object.defineProperty(navigator, "serviceWorker", ${deny});`);
  await rider.open("/explorer.html");
  await rider.page.getByRole("search").waitFor();
  for (const url of ["/vendor.html", "/exit.html", "/"]) {
    await rider.open(url);
    await rider.see("This browser blocks site data");
  }
  await rider.check("storage-blocked");
  await rider.page.getByRole("link", { name: "get your money out" }).click();
  await rider.see("Find my money");
});

test("a browser that is too old is told so", async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const rider = await Visitor.at(browser, origin);
  await rider.context.addInitScript("delete AbortSignal.timeout");
  for (const url of ["/", "/exit.html", "/vendor.html", "/recover.html"]) {
    await rider.open(url);
    await rider.see("This browser is too old");
  }
  await rider.check("too-old");
});

test("a copy of the pages that the browser has deleted is fetched again, and not promised until it is", async (t) => {
  files = built;
  t.after(() => (files = built));
  const { rider } = await withDisk(t);
  const deleteCopy = () =>
    rider.page.evaluate("caches.keys().then((all) => Promise.all(all.map((it) => caches.delete(it))))");
  await rider.create();
  await rider.see("This wallet opens with no signal");
  await deleteCopy();
  files = new Map([...built].filter(([name]) => name !== "recover.html"));
  await rider.page.evaluate('document.dispatchEvent(new Event("visibilitychange"))');
  await rider.see("the wallet needs the internet to open");

  files = built;
  await rider.open("/");
  await rider.see("This wallet opens with no signal");
  files = new Map();
  await rider.open("/");
  await rider.see(/Ready to spend|This domain is for sale/);
  await rider.sees("Ready to spend");
});

test("a base node may be at any loopback address", async (t) => {
  const node = createServer((_, response) => response.writeHead(200, { "Access-Control-Allow-Origin": "*" }).end("ok"));
  await once(node.listen(0, "127.0.1.2"), "listening");
  t.after(() => node.close());
  const browser = await launch();
  t.after(() => browser.close());
  const page = await (await Visitor.at(browser, origin)).open("/recover.html"); // which carries its own policy
  const url = `http://127.0.1.2:${(node.address() as AddressInfo).port}/`;
  assert.equal(await page.evaluate(`fetch("${url}").then((answer) => answer.text())`), "ok");
});

// N1372.
test("a gate's address still leads to its page once the browser has kept the site", async (t) => {
  home = "/gate.html";
  files = built;
  t.after(() => (home = undefined));
  const { rider: kiosk } = await withDisk(t);
  await kiosk.open("/");
  await kiosk.page.evaluate(async () => (await navigator.serviceWorker.ready).scope);
  home = undefined; // so that only the browser can know
  await kiosk.open("/#north");
  assert.equal(kiosk.page.url(), `${origin}/gate.html#north`);
});

// N1371.
test("only the newest tab of a gate's page has the camera, and the other takes it back", async (t) => {
  files = new Map(built).set("gates", JSON.stringify([{ name: "a", agency: "Metro", fare: 1, online: true }]));
  t.after(() => (files = built));
  const { rider: kiosk } = await withDisk(t);
  const tabs = [await kiosk.context.newPage(), await kiosk.context.newPage()];
  const haveCamera = (...want: number[]) =>
    eventually(async () => assert.deepEqual(await Promise.all(tabs.map((tab) => tab.locator("video").count())), want));
  await tabs[0]!.goto(`${origin}/gate.html`);
  await haveCamera(1, 0);
  await eventually(async () =>
    assert.equal(await tabs[0]!.evaluate(async () => (await navigator.locks.query()).held?.length), 1),
  );
  await tabs[1]!.goto(`${origin}/gate.html`);
  await haveCamera(0, 1);
  await tabs[0]!.getByText("Show your code").click();
  await haveCamera(1, 0);
  await tabs.shift()!.close();
  await haveCamera(1);
});
