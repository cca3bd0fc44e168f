// What the tests of repeats share.

import { create, toBinary } from "@bufbuild/protobuf";
import assert from "node:assert/strict";
import type { Route } from "playwright-core";
import { type Activity, codeOf, type Order, parseOrder } from "../src/client";
import { FailureSchema } from "../src/client/gen/kestrel/v1/common_pb";
import { type Cluster, eventually } from "./harness";

/** An order as a till draws it. */
export async function newBill({ network }: Cluster): Promise<{ order: Order }> {
  return { order: network.drawOrder(await eventually(() => network.tip())) };
}

/** The order in a bill's link. */
export function orderIn(link: string): Order {
  return parseOrder(/order=(\w+)/.exec(link)![1]!);
}

/** Presents signed requests to the honest gateway, as whoever has kept them can. Each is charged, or its order is closed. */
export async function cash({ network }: Cluster, requests: Uint8Array[]): Promise<void> {
  for (const request of requests) {
    await eventually(async () => {
      const answer = await network.services.gateway
        .pay({ request, attempt: 1n, protocol: 5 })
        .then(() => "charged", codeOf);
      assert.match(answer, /^(charged|nonce_used)$/);
    });
  }
}

/** Checks that she is told of the earlier payment, and not of a new one. */
export async function isToldOfEarlier(repeat: Promise<Pick<Activity, "state">>): Promise<void> {
  assert.match(await repeat.then(({ state }) => state, codeOf), /^(already_sent|repeat)$/);
}

/** Answers a page's call with one of the protocol's codes. */
export function failWith(route: Route, code: string): Promise<void> {
  const failure = toBinary(FailureSchema, create(FailureSchema, { code }));
  const details = [{ type: FailureSchema.typeName, value: Buffer.from(failure).toString("base64") }];
  return route.fulfill({ status: 400, json: { code: "failed_precondition", details } });
}
