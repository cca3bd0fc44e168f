import { signal } from "@preact/signals";
import { Exit, type ExitProgress, exitStages, type Network, type Signer, sleep } from "../client";
import { max, sum } from "../client/bytes";
import { Poll } from "../ui/session";

/** How often the amount is read again while an exit is under way. */
const estimateEveryMs = 60_000;

/** The exits of one or more keys, carried on and shown as one. */
export class LiveExit {
  readonly #keys: KeyExit[];

  constructor(
    readonly network: Network,
    signers: Signer[],
  ) {
    this.#keys = signers.map((signer) => new KeyExit(network, signer));
  }

  timeline(): ReturnType<Exit["timeline"]> {
    return this.#keys[0]!.exit.timeline();
  }

  /** One that keeps failing, if any does. */
  get poll(): Poll {
    return (this.#keys.find(({ poll }) => poll.trouble.value) ?? this.#keys[0]!).poll;
  }

  /** What the accounts held some 40 blocks ago, once that is known of all. */
  get balance(): bigint | undefined {
    const balances = this.#keys.map(({ balance }) => balance.value).filter((balance) => balance !== undefined);
    return balances.length === this.#keys.length ? sum(balances) : undefined;
  }

  /** The stage of the exit that is furthest behind, and the amounts of all. */
  get progress(): ExitProgress | undefined {
    const all = this.#keys.map(({ progress }) => progress.value).filter((progress) => progress !== undefined);
    const stage = exitStages.find((stage) => all.some((progress) => progress.stage === stage)) ?? "done";
    const last = all.filter((progress) => progress.stage === stage);
    // A key that was found after the others had left has yet to begin, so the money is not all out.
    if (all.length === 0 || (stage === "done" && all.length < this.#keys.length)) return undefined;
    return {
      stage,
      round: Math.max(...last.map(({ round }) => round)),
      blocksLeft: max(0n, ...last.map(({ blocksLeft }) => blocksLeft)),
      fellBack: all.some(({ fellBack }) => fellBack),
      amount: sum(all.map(({ amount }) => amount)),
      expected: sum(all.map(({ expected }) => expected)),
      more: all.some(({ more }) => more),
    };
  }

  begin(): void {
    for (const { exit, progress, poll } of this.#keys) {
      exit.begin();
      progress.value = exit.progress();
      poll.now();
    }
  }

  dismiss(): void {
    for (const { exit } of this.#keys) exit.dismiss();
  }
}

/** Each key has its own poll, so that one whose steps fail holds up no other. */
class KeyExit {
  readonly exit: Exit;
  readonly progress = signal<ExitProgress | undefined>(undefined);
  readonly balance = signal<bigint | undefined>(undefined);
  readonly poll: Poll;
  #estimatedAtMs = 0;

  constructor(
    private readonly network: Network,
    signer: Signer,
  ) {
    this.exit = new Exit(network, signer, localStorage);
    this.progress.value = this.exit.progress();
    this.poll = new Poll(network, () => this.#step());
  }

  async #step(): Promise<void> {
    const { exit, progress } = this;
    const before = progress.value?.stage;
    await exit.step().finally(() => (progress.value = exit.progress()));
    const stage = progress.value?.stage;
    const underWay = stage !== undefined && stage !== "done";
    if (!underWay || stage !== before || Date.now() > this.#estimatedAtMs + estimateEveryMs) {
      this.balance.value = await exit.estimate();
      progress.value = exit.progress();
      this.#estimatedAtMs = Date.now();
    }
    await sleep(Number(exit.idleBlocks()) * this.network.params.blockMs);
  }
}
