// A gate, as its page sees it: docs/fares.md. The gate decides, and the page only reads codes and shows answers.

import { isSameTicket } from "@kestrel-transit/client/agency";
import { callTimeoutMs, sleep } from "@kestrel-transit/client/rpc";
import { signal } from "@preact/signals";
import { Passages } from "./passages";

const statusEveryMs = 1000;
/** How long a verdict stays on the screen once its code has gone from the reader. */
const verdictMs = 4000;
/** A refused code that is still in front of the reader is tried again after this long. */
const retryMs = 2000;
/** A code has been taken away once the camera has looked for it in vain for this long. */
const goneMs = 1000;

export interface GateStatus {
  name: string;
  role?: string;
  agency: string;
  fare: number;
  online: boolean;
  unsettled: number;
}

export interface Verdict {
  open: boolean;
  atRisk?: boolean;
  code?: string;
  message: string;
  id?: string;
}

const noAnswer: Verdict = {
  open: false,
  code: "unavailable",
  message: "This gate is not answering. Show the same code again.",
};

/** The gates that this site serves. It is undefined until the site has answered or failed, and empty while it fails. */
export const gates = signal<GateStatus[] | undefined>(undefined);

export async function fetchJson<Answer>(path: string, request: RequestInit = {}): Promise<Answer> {
  const response = await fetch(path, { ...request, signal: AbortSignal.timeout(callTimeoutMs) });
  if (!response.ok) throw new Error(`${path} answers ${response.status}`);
  return response.json();
}

export async function watchGates(): Promise<never> {
  for (;;) {
    gates.value = await fetchJson<GateStatus[]>("gates").catch(() => []);
    await sleep(statusEveryMs);
  }
}

export class LiveGate {
  readonly verdict = signal<Verdict | undefined>(undefined);
  #last = { code: "", name: "", atMs: 0, isLost: false };
  #missedSinceMs?: number;
  #hasGone = false;
  #isAsking = false;
  #timer?: ReturnType<typeof setTimeout>;
  readonly #path: string;
  readonly #passages: Passages;

  constructor(
    readonly name: string,
    private readonly isSeen = () => true,
  ) {
    this.#path = `gates/${encodeURIComponent(name)}`;
    this.#passages = new Passages(name, (id) => this.#tell(id));
  }

  /** Takes what the camera has read in a frame, if anything. A phone that lingers after its gate has opened is no new tap. */
  async see(code: string | undefined): Promise<void> {
    if (code === undefined) {
      this.#missedSinceMs ??= performance.now();
      this.#hasGone ||= performance.now() >= this.#missedSinceMs + goneMs;
      return;
    }
    this.#missedSinceMs = undefined;
    const verdict = this.verdict.value;
    const lingers = !this.#hasGone && isSameTicket(code, this.#last.code);
    if (verdict && lingers && (verdict.open || performance.now() < this.#last.atMs + retryMs)) this.#hold();
    else await this.scan(code);
  }

  /** Whether the screen still shows that it has opened for this code. */
  isOpenFor(code: string): boolean {
    return this.verdict.value?.open === true && isSameTicket(code, this.#last.code);
  }

  /** A scan whose answer was lost is repeated under its name. The gate notes a passage only when this page says that it has opened. */
  async scan(code: string): Promise<void> {
    if (this.#isAsking || !this.isSeen()) return;
    this.#isAsking = true;
    if (!isSameTicket(code, this.#last.code)) this.verdict.value = undefined;
    const isRepeat = this.#last.isLost && isSameTicket(code, this.#last.code);
    const name = isRepeat ? this.#last.name : crypto.getRandomValues(new Uint32Array(3)).join("-");
    const answer = await this.#ask(code, name).catch(() => noAnswer);
    const verdict = this.isSeen() ? answer : noAnswer; // one that she cannot see is no passage
    if (verdict.open && verdict.id) this.#passages.add(verdict.id);
    this.verdict.value = verdict;
    this.#last = { code, name, atMs: performance.now(), isLost: verdict === noAnswer };
    this.#hasGone = false;
    this.#isAsking = false;
    this.#hold();
  }

  async #ask(code: string, name: string): Promise<Verdict> {
    await this.#passages.report(); // or the gate would open again for a code that has been through
    return fetchJson<Verdict>(`${this.#path}/scan?scan=${name}`, { method: "POST", body: code });
  }

  /** A gate that has no such call notes each passage as it answers, and would never take a report. */
  async #tell(id: string): Promise<void> {
    const request = { method: "POST", body: id, signal: AbortSignal.timeout(callTimeoutMs) };
    const { ok, status } = await fetch(`${this.#path}/passed`, request);
    if (!ok && status !== 404) throw new Error(`the gate answers ${status}`);
  }

  #hold(): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => (this.verdict.value = undefined), verdictMs);
  }
}
