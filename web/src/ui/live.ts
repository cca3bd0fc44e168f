import { batch, signal } from "@preact/signals";
import {
  type Activity,
  type Balances,
  type Key,
  type Network,
  readBalances,
  readHistory,
  type Wallet,
} from "../client";
import { Poll } from "./session";

const rowsAtOnce = 10;
const maxRows = 1000;

/** An account's balances and activity, kept up to date. Given its wallet, it also sees its requests through. */
export class LiveAccount {
  readonly balances = signal<Balances | undefined>(undefined);
  readonly activity = signal<Activity[]>([]);
  readonly hasMore = signal(false);
  readonly poll: Poll;
  #rows = rowsAtOnce;

  constructor(
    readonly network: Network,
    readonly key: Key,
    readonly wallet?: Wallet,
  ) {
    this.poll = new Poll(network, async () => (document.hidden ? undefined : this.#refresh()));
    document.addEventListener("visibilitychange", () => this.poll.hurry());
  }

  /** The most that a gate would take: by the operator's word, or else by what it last posted. */
  get spendable(): bigint | undefined {
    return this.balances.value?.confirmed ?? this.balances.value?.posted;
  }

  showMore(): void {
    this.#rows = Math.min(maxRows, 2 * this.#rows);
    this.poll.hurry();
  }

  async #refresh(): Promise<void> {
    const tip = await this.network.tip();
    // The history is read second, so that it has whatever has just left the outbox.
    const outbox = (await this.wallet?.tend(tip)) ?? [];
    const [balances, history] = await Promise.all([
      readBalances(this.network, this.key, tip),
      readHistory(this.network, this.key, this.#rows, tip),
    ]);
    const older = history.activity.filter(({ id }) => !outbox.some((item) => item.id === id));
    const activity = [...outbox, ...older].sort((a, b) => b.timeMs - a.timeMs);
    batch(() => {
      this.balances.value = balances;
      this.activity.value = activity;
      this.hasMore.value = history.more && this.#rows < maxRows;
    });
    await this.wallet?.collect(activity);
  }
}
