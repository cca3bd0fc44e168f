import {
  type Activity,
  deepestReorg,
  Exit,
  type ExitProgress,
  exitStages,
  locate,
  type Network,
  notYetOut,
  type Signer,
  sleep,
  type Whereabouts,
} from "@kestrel-transit/client";
import { max, sum } from "@kestrel-transit/client/bytes";
import { readSpending } from "@kestrel-transit/client/spending";
import { TransitReader } from "@kestrel-transit/client/transit";
import { signal } from "@preact/signals";
import { Poll } from "../ui/session";
import { storage } from "../ui/storage";

/** How often the amount is read again while an exit is under way. */
const estimateEveryMs = 60_000;

/** The exits of one or more keys, carried on and shown as one. */
export class LiveExit {
  readonly #keys = signal<KeyExit[]>([]);
  /** Whether it has looked for money that is left, since the last exit ended. */
  readonly #checked = signal(false);
  readonly #checking: Poll;
  /** It collects what that finds only once a press, since anyone can keep burning money to a key. */
  #hasCollected = false;
  #presses = 0;

  /** `findSigners` looks for the keys again: a phone whose only money is a burn shows once that is final. */
  constructor(
    readonly network: Network,
    signers: Signer[],
    private readonly findSigners = async () => signers,
    private readonly burnsOfOthers = (): Activity[] => [],
  ) {
    this.#add(signers);
    this.#checking = new Poll(network, () => this.#check());
  }

  timeline(): ReturnType<Exit["timeline"]> {
    return this.#keys.value[0]!.exit.timeline();
  }

  /** One that keeps failing, if any does. */
  get poll(): Poll {
    return this.#keys.value.find(({ poll }) => poll.trouble.value)?.poll ?? this.#checking;
  }

  /** Where the keys' money is by the base chain alone, once that is known of all. Its balances are 40 blocks old. */
  get whereabouts(): Whereabouts | undefined {
    const all = this.#keys.value.map(({ whereabouts }) => whereabouts.value);
    if (!all.every((one) => one !== undefined)) return undefined;
    const total = (place: Exclude<keyof Whereabouts, "isWhole">) => sum(all.map((one) => one[place]));
    return {
      spendable: total("spendable"),
      leaving: total("leaving"),
      promised: total("promised"),
      owed: total("owed"),
      arriving: total("arriving"),
      withdrawn: total("withdrawn"),
      unclaimed: total("unclaimed"),
      base: total("base"),
      isWhole: all.every(({ isWhole }) => isWhole),
    };
  }

  /** What the exits under way will have taken out in the end, as far as can be seen. */
  get foreseen(): bigint {
    return sum(this.#keys.value.map(({ foreseen }) => foreseen.value));
  }

  /** Whether every exit is in a block that no reorg can reach. Until then, only an open page would send it again. */
  get isPlaceKept(): boolean {
    const { stage = "send", blocksLeft = 0n } = this.progress ?? {};
    return stage === "queue" ? this.network.params.overdueAfter - blocksLeft >= deepestReorg : stage !== "send";
  }

  /** Whether the opening fee may come out of the money. No base node says which transaction opened an account. */
  get mayPayOpeningFee(): boolean {
    const isPaid = (key: KeyExit) => Boolean(key.whereabouts.value?.unclaimed || key.progress.value?.amount);
    return this.network.params.fees.opening > 0n && this.#keys.value.some((key) => !key.opened.value && isPaid(key));
  }

  /** Once every exit is done and it has looked again: what the keys still have to take out. */
  get left(): bigint | undefined {
    const { whereabouts } = this;
    return this.#checked.value && whereabouts ? notYetOut(whereabouts) : undefined;
  }

  /** The stage of the exit that is furthest behind, and the amounts of all. */
  get progress(): ExitProgress | undefined {
    const all = this.#keys.value.map(({ progress }) => progress.value).filter((progress) => progress !== undefined);
    const stage = exitStages.find((stage) => all.some((progress) => progress.stage === stage)) ?? "done";
    const last = all.filter((progress) => progress.stage === stage);
    if (all.length === 0) return undefined;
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
    this.#presses++;
    this.#hasCollected = false;
    this.#checked.value = false;
    for (const key of this.#keys.value) key.change((exit) => exit.begin());
  }

  /** Forgets the exits, if all are done. */
  dismiss(): void {
    if (this.progress?.stage !== "done") return;
    for (const key of this.#keys.value) key.change((exit) => exit.dismiss());
  }

  #add(signers: Signer[]): void {
    const known = this.#keys.value;
    const added = signers.filter(({ key }) => !known.some(({ signer }) => signer.key === key));
    this.#keys.value = [...known, ...added.map((signer) => new KeyExit(this.network, signer, this.burnsOfOthers))];
  }

  /**
   * One key's money may have been on its way to another, whose own exit ended first. Any such burn ran before its
   * sender's exit, so it is final once all the exits are done, and only a look from then on shows that nothing is left.
   */
  async #check(): Promise<void> {
    const presses = this.#presses;
    const isDone = () => this.progress?.stage === "done" && this.#presses === presses;
    if (!isDone()) this.#checked.value = false;
    if (!isDone() || this.#checked.value) return;
    this.#add(await this.findSigners());
    await Promise.all(this.#keys.value.map((key) => key.look()));
    if (!isDone()) return;
    const owed = this.#hasCollected ? [] : this.#keys.value.filter(({ unsettled }) => unsettled);
    for (const key of owed) key.change((exit) => exit.collect());
    this.#hasCollected = true;
    this.#checked.value = owed.length === 0;
  }
}

/** Each key has its own poll, so that one whose steps fail holds up no other. */
class KeyExit {
  readonly exit: Exit;
  readonly progress = signal<ExitProgress | undefined>(undefined);
  readonly whereabouts = signal<Whereabouts | undefined>(undefined);
  readonly foreseen = signal(0n);
  /** Whether it has a rollup account. If not, a claim may be what opens its base account. */
  readonly opened = signal(true);
  /** Whether any burn that pays it is unpaid, or has a payout that a reorg could undo. */
  unsettled = false;
  readonly poll: Poll;
  readonly #transit: TransitReader;
  #estimatedAtMs = 0;

  constructor(
    private readonly network: Network,
    readonly signer: Signer,
    private readonly burnsOfOthers: () => Activity[],
  ) {
    this.exit = new Exit(network, signer, storage);
    this.#transit = new TransitReader(network, signer.key);
    this.progress.value = this.exit.progress();
    this.poll = new Poll(network, () => this.#step());
  }

  change(act: (exit: Exit) => void): void {
    act(this.exit);
    this.progress.value = this.exit.progress();
    this.poll.now();
  }

  /** Reads what the key has to take out. */
  async look(): Promise<void> {
    this.opened.value = (await this.exit.look()).opened;
    await this.#locate();
    const { tip, burns } = await this.network.burnsFor(this.signer.key, 0n);
    this.unsettled = burns.some(({ paidHeight }) => paidHeight === 0n || tip.height < paidHeight + deepestReorg);
  }

  async #locate(): Promise<void> {
    const { network } = this;
    const { key } = this.signer;
    const [tip, { balance: base }] = await Promise.all([network.tip(), network.baseAccount(key)]);
    const entries = (await this.#transit.readQueue(tip).catch(() => undefined)) ?? [];
    const spending = await readSpending(network, { key, tip, balances: {}, heardMs: 0, entries, activity: [] });
    // This is read second, so that it has whatever has just left the balance.
    const transit = await this.#transit.read(tip);
    const activity = this.burnsOfOthers();
    const found = locate({ key, tip, balances: { base, arriving: 0n }, spending, transit, activity });
    const { stage = "done", amount = 0n, expected = 0n } = this.exit.progress() ?? {};
    const paid = stage === "done" ? 0n : max(0n, amount - found.unclaimed);
    this.whereabouts.value = found;
    this.foreseen.value = max(paid + notYetOut(found), found.isWhole || stage === "done" ? 0n : amount + expected);
  }

  async #step(): Promise<void> {
    const { exit, progress } = this;
    const before = progress.value?.stage;
    await exit.step().finally(() => (progress.value = exit.progress()));
    const stage = progress.value?.stage;
    const underWay = stage !== undefined && stage !== "done";
    if (!underWay) {
      await this.look();
    } else if (stage !== before || Date.now() > this.#estimatedAtMs + estimateEveryMs) {
      await exit.estimate();
      await this.#locate();
      progress.value = exit.progress();
      this.#estimatedAtMs = Date.now();
    }
    await sleep(Number(exit.idleBlocks()) * this.network.params.blockMs);
  }
}
