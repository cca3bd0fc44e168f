// A follower's feed of events, which outlasts its connections.

import type { Key } from "./bytes";
import { classOf } from "./errors";
import type { WatchResponse } from "./gen/kestrel/v1/follower_pb";
import type { Network } from "./network";
import { sleep } from "./rpc";

const reconnectMs = 1000;
/** A follower sends a message at every block. A connection is given up once it is silent for this long, and three blocks. */
const silenceMs = 10_000;

/**
 * The events of some accounts after a cursor, or from now on. It reconnects by itself, and neither skips nor repeats
 * one. The first message comes at once, perhaps with only a cursor. It ends with the signal, and throws only a refusal.
 *
 * Heed both ways in which a reorg takes something back: events of `Stage.REVERTED`, and `voidAbove`.
 */
export async function* watch(
  network: Network,
  keys: Key[],
  { cursor = "", signal }: { cursor?: string; signal?: AbortSignal } = {},
): AsyncGenerator<WatchResponse, void> {
  while (!signal?.aborted) {
    const call = new AbortController();
    const hangUp = () => call.abort();
    signal?.addEventListener("abort", hangUp);
    const limitSilence = () => setTimeout(hangUp, silenceMs + 3 * network.params.blockMs);
    let timer = limitSilence();
    try {
      for await (const message of network.services.follower.watch({ keys, cursor }, { signal: call.signal })) {
        cursor = message.cursor;
        clearTimeout(timer); // the caller may take as long as it likes
        yield message;
        timer = limitSilence();
      }
    } catch (error) {
      if (classOf(error) === "refused") throw error;
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", hangUp);
      hangUp(); // a caller that only stops reading would leave the connection open
    }
    if (!signal?.aborted) await sleep(reconnectMs);
  }
}
