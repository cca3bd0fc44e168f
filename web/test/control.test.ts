// The control room's page, at the office of `kestrel up`, with its two gates.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import { launch } from "./browser";
import { Cluster, eventually } from "./harness";

let cluster: Cluster;
let browser: Browser;
let page: Page;
let office: string;
const tokensSent = new Set<string | undefined>();

before(async () => {
  [browser, cluster] = await Promise.all([launch(), Cluster.start()]);
  const file = await (await fetch(`${cluster.report.web}/agency/file`)).text();
  office = `http://${JSON.parse(file.slice(file.indexOf("\n"))).office}`;
  page = await browser.newPage();
  page.on("dialog", (dialog) => dialog.accept());
  page.on("request", (request) => tokensSent.add(request.headers().authorization));
  await page.goto(`${office}/control/`);
});
after(() => Promise.all([browser?.close(), cluster?.stop()]));

const press = (name: string) => page.getByRole("button", { name, exact: true }).first().click();

async function signIn(token: string): Promise<void> {
  await page.getByLabel("Your token").fill(token);
  await press("Sign in");
}

async function verdictAt(gate: string): Promise<{ open: boolean; code?: string }> {
  return (await fetch(`${cluster.report.web}/gates/${gate}/scan`, { method: "POST", body: "a paper ticket" })).json();
}

test("the page takes only a token of the staff, and the office serves no wallet", async () => {
  await signIn("the-secret-of-the-cluster");
  await page.getByText("That was not sent").waitFor();
  assert.deepEqual([...tokensSent], [undefined]);
  await signIn("staff1-GUESS");
  await page.getByText("The office does not know that token").waitFor();
  assert.equal((await fetch(`${office}/control/index.html`)).status, 404);
  for (const name of ["desk", "inspect"]) {
    assert.match(await (await fetch(`${office}/control/${name}`)).text(), new RegExp(`src="${name}.js"`));
  }
});

test("staff open, shut and revoke a gate, until their token is taken away", async () => {
  const { token } = (await cluster.kestrel("control add-staff ann")) as { token?: string };
  await signIn(token!);
  await page.getByText("2 of 2 gates are running").waitFor();

  await press("Open north");
  await page.getByText("north is held open by ann").waitFor();
  await eventually(async () => assert((await verdictAt("north")).open, "it stays shut"));
  assert.equal((await verdictAt("south")).code, "malformed");
  await press("Shut north");
  await eventually(async () => assert.equal((await verdictAt("north")).code, "closed"));
  await press("Resume north");
  await eventually(async () => assert.equal((await verdictAt("north")).code, "malformed"));

  await press("Revoke south");
  await eventually(async () => assert.equal((await verdictAt("south")).code, "closed"));
  await press("Restore south");
  await eventually(async () => assert.equal((await verdictAt("south")).code, "malformed"));

  const { key } = (await cluster.kestrel("key show alice")) as { key?: string };
  await page.getByLabel("A rider’s address").fill(key!);
  await press("Revoke permit");
  await page.getByText("Done. Each gate").waitFor();
  await page.getByText("phones revoked: 0").waitFor();
  await press("Revoke phone");
  await page.getByText("phones revoked: 1").waitFor();
  await press("Restore");
  await page.getByText("phones revoked: 0").waitFor();

  await cluster.kestrel("control remove-staff ann");
  await page.getByText("The office does not know that token").waitFor();
});
