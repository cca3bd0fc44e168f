// Calls to the base chain that pass through nothing of the operator's. They go to one base node after another,
// and to none that has not first shown that it serves the expected chain.

import { isMessage } from "@bufbuild/protobuf";
import { type Client, createClient, type Transport } from "@connectrpc/connect";
import type { Hash } from "./bytes";
import { decodeParams } from "./chain";
import { classOf, codeOf, KestrelError } from "./errors";
import { BaseService, GetReceiptsResponseSchema } from "./gen/kestrel/v1/base_pb";
import { callTimeoutMs, dial, transportTo } from "./rpc";
import { GrowingTimeout } from "./timeouts";

const chainCheckTimeoutMs = 5000;
/** How long a node is believed to serve the same chain. After a failed call it is checked again at once. */
const chainCheckLifetimeMs = 60_000;
const loopback = /^(localhost|127(\.\d+){3}|\[::1\])$/;

/** Reads an address as a person types it. As on the command line, `host:port` means HTTPS unless it is loopback. */
export function parseNodeUrl(text: string): string {
  const address = text.trim();
  const hasScheme = address.includes("://");
  let url: URL;
  try {
    url = new URL(hasScheme ? address : `http://${address}`);
  } catch {
    throw new KestrelError("bad_node_address", address);
  }
  if (loopback.test(url.hostname) && url.protocol === "http:") return url.origin;
  if (!hasScheme) return new URL(`https://${address}`).origin;
  if (url.protocol !== "https:") throw new KestrelError("bad_node_address", address);
  return url.origin;
}

/** Returns the encoded parameters of the chain that a node serves. They hash to the chain's ID. */
export async function fetchParams(url: string, timeoutMs = chainCheckTimeoutMs): Promise<Uint8Array> {
  const { params } = await dial(BaseService, url).getChain({}, { timeoutMs });
  return params;
}

/** Throws `wrong_chain` if a node serves another chain, and `unavailable` if it does not say which it serves. */
export async function checkChain(url: string, chain: Hash, timeoutMs = chainCheckTimeoutMs): Promise<void> {
  let served: Hash;
  try {
    served = decodeParams(await fetchParams(url, timeoutMs)).chain;
  } catch {
    throw new KestrelError("unavailable", `no base node answers at ${url}`);
  }
  if (served !== chain) throw new KestrelError("wrong_chain", `${url} serves another chain`);
}

/** Makes a client of a chain's base nodes. It stays with one node until that fails. It has no streams. */
export function dialBaseNodes(chain: Hash, urls: string[], firstTimeoutMs = callTimeoutMs): Client<typeof BaseService> {
  const checkTimeout = new GrowingTimeout(Math.min(firstTimeoutMs, chainCheckTimeoutMs));
  // Each kind of call has its own, so that quick answers to cheap calls do not cut the slow ones short.
  const timeouts = new Map(BaseService.methods.map(({ name }) => [name, new GrowingTimeout(firstTimeoutMs)]));
  // Riders start at different nodes, so that the first in the list does not get them all.
  const start = Math.floor(Math.random() * urls.length);
  let nodes = [...urls.slice(start), ...urls.slice(0, start)].map((url) => new BaseNode(url, chain, checkTimeout));

  function tryLast(failed: BaseNode): void {
    failed.forgetCheck();
    nodes = [...nodes.filter((node) => node !== failed), failed];
  }

  const transport: Transport = {
    async unary(method, signal, timeoutMs, ...rest) {
      const submits = method.name === BaseService.method.submit.name;
      let failure: unknown = new KestrelError("unavailable", "no base node is known");
      let incomplete;
      for (const node of nodes) {
        try {
          await node.check();
        } catch (error) {
          tryLast(node);
          // That a node is of another chain is no verdict on a transaction, and must not be taken for a refusal.
          failure = submits ? new KestrelError("unavailable", `${node.url}: ${codeOf(error)}`) : error;
          continue;
        }
        try {
          const call = (timeoutMs: number) => node.transport.unary(method, signal, timeoutMs, ...rest);
          const response = await (timeoutMs ? call(timeoutMs) : timeouts.get(method.name)!.run(call));
          if (!lacksRecords(response.message)) return response;
          incomplete = response;
        } catch (error) {
          if (classOf(error) === "refused" && codeOf(error) !== "pruned") throw error; // another may keep more
          tryLast(node);
          // A slow node may still act on it, and only the caller can number its tries so that a late one has no effect.
          if (submits && classOf(error) === "unknown") throw error;
          failure = error;
        }
      }
      if (incomplete) return incomplete;
      throw failure;
    },
    stream: () => Promise.reject(new KestrelError("malformed", "dial one base node for a stream")),
  };
  return createClient(BaseService, transport);
}

/** A node that caught up from a snapshot has no receipts for the blocks that it skipped, but another may. */
function lacksRecords(answer: unknown): boolean {
  return isMessage(answer, GetReceiptsResponseSchema) && answer.receipts.some(({ missing }) => missing);
}

class BaseNode {
  readonly transport: Transport;
  #check?: { passed: Promise<void>; atMs: number };

  constructor(
    readonly url: string,
    private readonly chain: Hash,
    private readonly checkTimeout: GrowingTimeout,
  ) {
    this.transport = transportTo(url);
  }

  /** Calls that are made together share one check. */
  check(): Promise<void> {
    if (!this.#check || Date.now() > this.#check.atMs + chainCheckLifetimeMs) {
      const passed = this.checkTimeout.run((timeoutMs) => checkChain(this.url, this.chain, timeoutMs));
      this.#check = { passed, atMs: Date.now() };
    }
    return this.#check.passed;
  }

  forgetCheck(): void {
    this.#check = undefined;
  }
}
