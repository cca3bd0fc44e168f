// A receipt says that this bill was paid, in full, and to whom.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { addressOf, sleep } from "../src/client";
import { launch, Visitor } from "./browser";
import { Cluster, named } from "./harness";
import { knownBug } from "./knownbug";

let cluster: Cluster;
let browser: Browser;
let rider: Visitor;

before(async () => {
  browser = await launch();
  cluster = await Cluster.start("--fee=0.01", "--opening-fee=1", "--gap-bond=1");
  rider = await Visitor.at(browser, cluster.report.web);
  await rider.restore(named("dave"));
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const bill = (payee: string) => `#pay=${addressOf(named(payee).key)}&amount=3.20&name=Kiosk`;
const takings = async () =>
  (await cluster.network.services.gateway.getConfirmedAccount({ key: named("kiosk").key })).balance;

/** The receipt's amount and payee, without the state that changes from block to block. */
async function receipt(): Promise<string> {
  await rider.see(/· (Confirmed|Posted)/);
  const text = await rider.page.innerText(".receipt");
  return text.replace(/ · (Confirmed|Posted)|Says .*/g, "").replace(/\s+/g, " ");
}

test(
  "scanning a code again does not show the last payment's receipt in place of the bill",
  knownBug("B9"),
  async () => {
    await rider.open(`/${bill("kiosk")}`);
    await rider.press("Pay $3.20");
    await receipt();
    // She pockets the phone. At her next purchase the link opens in the same tab, as it does in an installed wallet.
    await cluster.mine(70n);
    await rider.page.goto(`/${bill("kiosk")}`);
    await sleep(2000);
    const dialog = (await rider.page.innerText("dialog")).replace(/\n+/g, " / ");
    assert.equal(await rider.page.locator(".receipt").count(), 0, `nothing was paid, and the page shows: ${dialog}`);
  },
);

test("a link with a price is not paid in part with a plain green tick", knownBug("B9"), async () => {
  const before = await takings();
  await rider.open(`/${bill("kiosk")}`);
  await rider.see("Pay $3.20");
  const field = rider.page.getByLabel("Amount");
  if ((await field.count()) > 0 && (await field.isEditable())) await field.fill("0.32");
  await rider.press(/^Pay \$/);
  const text = await receipt();
  const paid = (await takings()) - before;
  assert(paid === 3_20n || text.includes("3.20"), `the kiosk got ${paid} cents, and the receipt is "${text}"`);
});

test("a receipt tells the vendor from whoever else a link gives that name", knownBug("B9"), async () => {
  const receipts = [];
  for (const payee of ["kiosk", "frank"]) {
    await rider.open(`/${bill(payee)}`);
    await rider.press("Pay $3.20");
    receipts.push(await receipt());
  }
  assert.notEqual(receipts[0], receipts[1]);
});

test("another site cannot have a rider pay by opening a link under her tapping finger", async (t) => {
  const erin = named("erin");
  const balance = async () => (await cluster.network.services.gateway.getConfirmedAccount({ key: erin.key })).balance;
  const before = await balance();
  const options = { serviceWorkers: "allow", hasTouch: true, isMobile: true } as const;
  const victim = await Visitor.at(browser, cluster.report.web, options);
  await victim.restore(erin);
  // On a phone the button is always in the same place.
  await victim.open(`/${bill("kiosk")}`);
  const { x, y, width, height } = (await victim.page.getByRole("button", { name: "Pay $3.20" }).boundingBox())!;

  const link = `${cluster.report.web}/#pay=${addressOf(named("frank").key)}&amount=90`;
  const game = `<meta name="viewport" content="width=device-width"><p>Tap as fast as you can!</p>
    <script>let taps = 0; addEventListener("touchend", () => ++taps === 3 && (location = "${link}"))</script>`;
  const site = createServer((_, response) => response.writeHead(200, { "Content-Type": "text/html" }).end(game));
  await once(site.listen(0, "127.0.0.1"), "listening");
  t.after(() => site.close());
  const page = await victim.open(`http://localhost:${(site.address() as AddressInfo).port}/`);
  for (let taps = 0; taps < 9; taps++) {
    await page.touchscreen.tap(x + width / 2, y + height / 2).catch(() => {});
    await sleep(150);
  }
  await sleep(3000);
  await victim.context.close();
  assert.equal(before - (await balance()), 0n, "she has paid the other site");
});
