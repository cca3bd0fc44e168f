// N1276: the feed closes its connection. It needs no cluster.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { connect, Network, type Params, sleep, watch } from "../src/client";
import { eventually } from "./harness";

test("a feed that is left hangs up, also after a garbage collection", async (t) => {
  let isOpen = true;
  const server = createServer((_, response) => {
    response.on("close", () => (isOpen = false));
    response.writeHead(200, { "Content-Type": "application/connect+json" });
    response.write("\0\0\0\0\x02{}"); // one empty message
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const feed = watch(new Network(connect({ base: url, gateway: url, follower: url }), { blockMs: 2000 } as Params), []);
  await feed.next();
  setFlagsFromString("--expose-gc");
  for (let collections = 0; collections < 3; collections++) {
    await sleep(10);
    runInNewContext("gc()");
  }
  await feed.return();
  await eventually(async () => assert(!isOpen, "the connection is open"));
});
