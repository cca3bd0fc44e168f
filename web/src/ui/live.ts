import { signal } from "@preact/signals";
import {
  type Activity,
  type Balances,
  type Header,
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
  readonly activity = signal<Activity[] | undefined>(undefined);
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

  /** A follower that is still filling in its history knows balances already, so neither half waits on the other. */
  async #refresh(): Promise<void> {
    const tip = await this.network.tip();
    const balances = readBalances(this.network, this.key, tip).then((balances) => (this.balances.value = balances));
    for (const half of await Promise.allSettled([balances, this.#refreshActivity(tip)])) {
      if (half.status === "rejected") throw half.reason;
    }
  }

  async #refreshActivity(tip: Header): Promise<void> {
    // The history is read second, so that it has whatever has just left the outbox.
    const outbox = (await this.wallet?.tend(tip)) ?? [];
    const history = await readHistory(this.network, this.key, this.#rows, tip);
    const older = history.activity.filter(({ id }) => !outbox.some((item) => item.id === id));
    this.activity.value = [...outbox, ...older].sort((a, b) => b.timeMs - a.timeMs);
    this.hasMore.value = history.more && this.#rows < maxRows;
    await this.wallet?.collect(this.activity.value);
  }
}
