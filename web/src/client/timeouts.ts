// Timeouts for base nodes, which grow while they keep running out. A call waits for its turn at a busy node, and
// giving up loses its place, so with a fixed timeout a long enough line would keep a rider out for good.

/** One for each of the usual three nodes, so that a single hung node changes nothing. */
const timeoutsPerDoubling = 3;
const maxDoublings = 5;
/** A timer may fire a little early, and the node may be the one to give up. */
const nearly = 0.9;

/** The timeout of one kind of call. */
export class GrowingTimeout {
  #timeouts = 0;

  constructor(private readonly firstMs: number) {}

  /** Makes a call with the current timeout, and learns from how long it took. */
  async run<Answer>(call: (timeoutMs: number) => Promise<Answer>): Promise<Answer> {
    const doublings = Math.min(maxDoublings, Math.floor(this.#timeouts / timeoutsPerDoubling));
    const timeoutMs = this.firstMs * 2 ** doublings;
    const startMs = performance.now();
    try {
      const answer = await call(timeoutMs);
      if (performance.now() - startMs < this.firstMs / 2) this.#timeouts = 0; // the line has gone
      return answer;
    } catch (error) {
      if (performance.now() - startMs >= nearly * timeoutMs) this.#timeouts++;
      throw error;
    }
  }
}
