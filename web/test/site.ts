// A site that serves the pages as they are in dist/, for tests that need no cluster.

import { once } from "node:events";
import { readdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname, join } from "node:path";
import { repository } from "./harness";

const dist = join(repository, "web/dist");
const types: Record<string, string> = { ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml" };

/** It has no chain to offer, so a page keeps the one that it has stored. */
export async function servePages(): Promise<{ origin: string; close: () => Promise<void> }> {
  const files = new Map(readdirSync(dist).map((name) => [name, readFileSync(join(dist, name))]));
  const server = createServer((request, response) => {
    const name = request.url!.slice(1) || "index.html";
    response.writeHead(files.has(name) ? 200 : 404, { "Content-Type": types[extname(name)] ?? "text/html" });
    response.end(files.get(name));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    origin: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    close: async () => void server.close(),
  };
}
