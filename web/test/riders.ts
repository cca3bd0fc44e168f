// What the tests of the Ride screen share, on the cluster of exits.ts.

import { base32nopad } from "@scure/base";
import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { type Signer, sleep } from "../src/client";
import { Purpose } from "../src/client/gen/kestrel/v1/gateway_pb";
import { decodeRequest, idOf } from "../src/client/transactions";
import type { GateStatus, Verdict } from "../src/gate/live";
import { scan, Visitor, zoneAtNoon } from "./browser";
import { browser, cluster } from "./exits";
import { eventually } from "./harness";

export const office = async (path: string) => (await fetch(`${cluster.report.web}/agency/${path}`)).json();

export async function walletOf(signer: Signer, { hasPass = true } = {}): Promise<Visitor> {
  const rider = await Visitor.at(browser, cluster.report.web, { deviceScaleFactor: 2, timezoneId: zoneAtNoon() });
  if (!hasPass) await rider.context.route("**/agency/riders/**", (route) => route.abort());
  await rider.restore(signer);
  return rider;
}

export async function inGoodStanding(signer: Signer): Promise<Visitor> {
  const rider = await walletOf(signer);
  await cluster.mineUntil(() => rider.sees("Works with no signal"));
  await sleep(6000); // for the office to publish it
  return rider;
}

/** Shows a code to a gate, as a scanner with a barrier of its own would. */
export async function showAt(gate: string, code: string): Promise<Verdict> {
  return (await fetch(`${cluster.report.web}/gates/${gate}/scan`, { method: "POST", body: code })).json();
}

/** Gets her through a gate in an outage. A gate hears of her standing a little after the office has published it. */
export async function rideAtRisk(rider: Visitor, gate: string): Promise<void> {
  const verdict = await eventually(async () => {
    const verdict = await showAt(gate, await scan(rider, "Your ride code"));
    assert.notEqual(verdict.code, "no_standing");
    return verdict;
  });
  assert(verdict.open && verdict.atRisk, verdict.message);
}

export function paymentIn(code: string) {
  const encoded = base32nopad.decode(code.slice(4)).subarray(0, 187);
  return { ...decodeRequest(cluster.network.params.chain, encoded), id: idOf(encoded), encoded };
}

/** What a gate has sent the operator for a code. In its journal the attempt follows the payment and an empty reason. */
export function admitOf(code: string, gate: "north" | "south") {
  const dir = join(cluster.scratch, ".kestrel/data", gate === "north" ? "gate-0" : "gate-1");
  const files = readdirSync(dir).filter((name) => name.endsWith(".journal"));
  const journal = Buffer.concat(files.map((name) => readFileSync(join(dir, name))));
  const signature = paymentIn(code).encoded.subarray(-64);
  assert(journal.includes(Buffer.from(signature)), "the gate has not sent it");
  const attempt = journal.readBigUInt64BE(journal.indexOf(signature) + signature.length + 1);
  return { request: base32nopad.decode(code.slice(4)).subarray(0, 251), attempt, purpose: Purpose.ADMIT };
}

export async function setOperator(running: boolean): Promise<void> {
  await cluster.console.setOperator({ running, followers: true });
  if (!running) return;
  await eventually(async () => {
    const gates: GateStatus[] = await (await fetch(`${cluster.report.web}/gates`)).json();
    assert(
      gates.every(({ online }) => online),
      "a gate has yet to find the operator",
    );
  });
}
