// The gate page's side of a passage, with a gate that says only what the test has it say.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { LiveGate } from "../src/gate/live";

const code = `KR1:${"A".repeat(600)}`;

/** Opens for the one ticket until it has been told of the passage. */
function fakeGate(t: TestContext) {
  const gate = { scans: [] as string[], hasPassed: false, losesAnswers: false, losesReports: false, nowMs: 0 };
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => gate.nowMs);
  t.mock.method(globalThis, "fetch", async (path: string) => {
    if (path.endsWith("/passed")) {
      if (gate.losesReports) throw new Error("lost");
      gate.hasPassed = true;
      return Response.json({});
    }
    gate.scans.push(path);
    if (gate.losesAnswers) throw new Error("lost");
    return Response.json(gate.hasPassed ? { open: false, code: "already_used" } : { open: true, id: "ab" });
  });
  const methods = {
    setItem: (key: string, value: string) => (stored[key] = value),
    removeItem: (key: string) => delete stored[key],
  };
  const stored: Record<string, string> = Object.create(methods);
  Object.defineProperty(globalThis, "localStorage", { value: stored, configurable: true });
  return gate;
}

test("a scan whose answer was lost is repeated under its name, and only then is a passage reported", async (t) => {
  const gate = fakeGate(t);
  const page = new LiveGate("east");
  gate.losesAnswers = true;
  await page.scan(code);
  assert.equal(page.verdict.value?.code, "unavailable");
  assert.equal(gate.hasPassed, false);
  gate.losesAnswers = false;
  await page.scan(code);
  assert.equal(page.verdict.value?.open, true);
  assert.equal(gate.hasPassed, true);
  assert.match(gate.scans[0]!, /\?scan=./);
  assert.equal(gate.scans[1], gate.scans[0]);
});

test("a page that has yet to report a passage opens no second time, even after a reload", async (t) => {
  const gate = fakeGate(t);
  gate.losesReports = true;
  await new LiveGate("east").scan(code);
  const reloaded = new LiveGate("east");
  await reloaded.scan(code);
  assert.equal(reloaded.verdict.value?.open, false);
  gate.losesReports = false;
  await reloaded.scan(code);
  assert.equal(reloaded.verdict.value?.code, "already_used");
});

test("a code that lingers is one tap, and one that is taken away and shown again is another", async (t) => {
  const gate = fakeGate(t);
  const page = new LiveGate("east");
  for (const frame of [code, undefined, code, code]) {
    await page.see(frame);
    gate.nowMs += 600;
  }
  assert.equal(page.verdict.value?.open, true);
  for (const frame of [undefined, undefined, undefined, code]) {
    await page.see(frame);
    gate.nowMs += 600;
  }
  assert.equal(page.verdict.value?.code, "already_used");
});

// N1371.
test("a verdict that comes once the page is out of sight is no passage", async (t) => {
  const gate = fakeGate(t);
  const page = new LiveGate("east", () => gate.scans.length === 0);
  await page.scan(code);
  await page.scan(code);
  assert.deepEqual([gate.scans.length, gate.hasPassed], [1, false]);
});

test("the last rider's verdict is gone while the next one's is awaited", async (t) => {
  fakeGate(t);
  const page = new LiveGate("east");
  await page.scan(code);
  const next = page.scan(`KR1:${"B".repeat(600)}`);
  assert.equal(page.verdict.value, undefined);
  await next;
});

test("a gate that takes no reports does not shut the page for good (N1501)", async (t) => {
  fakeGate(t);
  t.mock.method(globalThis, "fetch", async (path: string) =>
    path.endsWith("/passed") ? new Response("", { status: 404 }) : Response.json({ open: true, id: "ab" }),
  );
  const page = new LiveGate("east");
  await page.scan(code);
  await page.scan(`KR1:${"B".repeat(600)}`);
  assert.equal(page.verdict.value?.open, true);
});
