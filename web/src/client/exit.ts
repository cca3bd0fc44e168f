// Gets all of a rider's money out with no help from the operator (P5, P9).
//
// It calls only the base chain. An exit has no nonce, so nothing that she signs or is told meanwhile can void it.
// Each step reads how her exits stand, and supplies whatever is missing: an exit, a fallback batch, a claim. So
// carrying on after the page was closed, or after a reorg, is the same code as the first run. No proof is stored,
// so none can go stale here. journal/decisions/064 has the reasons.

import { max, randomU64, sum } from "./bytes";
import { deepestReorg, finalityDepth, type Header } from "./chain";
import { KestrelError } from "./errors";
import type { Signer } from "./keys";
import { claimSetbacks, type ExitStatus, type FinalBurn, type Network } from "./network";
import { forgiving, Saved, type Store } from "./store";
import { checkClaim, encodeClaim, exitLifetime, signExit } from "./transactions";

/** The most exits that one press makes, because anyone can keep an account from staying empty by paying it a cent. */
const maxRounds = 3;
/** The most pages of other burns that it claims in a round, because anyone can burn money to any key. */
const maxBurnPages = 4;
/** About how often it looks at the chain while it waits for a whole deadline. */
const stepsPerDeadline = 200n;

/** What a block may say of a sound exit. The next step sees why, and waits or signs anew. */
const exitSetbacks = [
  "busy",
  "superseded",
  "exit_pending",
  "turn_passed",
  "not_yet_valid",
  "expired",
  "unknown_account",
];

export const exitStages = ["send", "queue", "finality", "claim", "deepen"] as const;

export interface ExitProgress {
  stage: (typeof exitStages)[number] | "done";
  /** How many exits it has taken so far. More than one means that money arrived meanwhile. */
  round: number;
  /** The blocks that this stage has left, at most. */
  blocksLeft: bigint;
  /** Whether this wallet had to post a fallback batch. */
  fellBack: boolean;
  /** What the final burns that it has seen add up to. One that somebody else claimed long ago is not among them. */
  amount: bigint;
  /** Roughly what this round's exit will add to that. See `estimate`. */
  expected: bigint;
  /** Once done: whether it stopped with money still in the account, on its way there, or unclaimed. */
  more: boolean;
}

interface ExitRecord {
  /** Drawn anew for each record, to tell it from the one before. */
  id?: bigint;
  /** When she asked for it. No base node may answer until long afterwards. */
  pressedMs?: number;
  /** Her latest exit, if the page had seen before the press that it was over. */
  overBefore?: bigint;
  /** The tip at its first step. Any burn that was on its way to her by then is final 64 blocks later. */
  startedAt?: bigint;
  /** The length of the queue then. */
  queued?: bigint;
  /** A later block in which her account was empty, if no exit since `startedAt` made it so. The same goes for that. */
  emptyAt?: bigint;
  /** The tip at the last step that found this round's exit still to come, or not yet final. */
  waitingAt?: bigint;
  /** It sends no exit, and only sees her burns paid. */
  onlyClaims?: boolean;
  /** The settled clock when this round began. Any exit of hers above it will do, whoever sent it. */
  floor?: bigint;
  /** The height that this round's exit signs. The same height gives the same bytes. */
  signedAt?: bigint;
  /** The burns that must be paid for good before it is done. */
  burns: { index: bigint; amount: bigint }[];
  /** Whether this round has listed her other burns, and whether that found the end of them. */
  listed?: "all" | "some";
  progress: ExitProgress;
}

const unstarted: ExitProgress = {
  stage: "send",
  round: 1,
  blocksLeft: 1n,
  fellBack: false,
  amount: 0n,
  expected: 0n,
  more: false,
};

export class Exit {
  readonly #saved: Saved<ExitRecord | null>;
  /** The ID of the record that the latest step is about. */
  #stepping?: bigint;
  /** The block that queued her latest exit, or 0, if at the last look that was final and paid for good. */
  #seenOver?: bigint;
  #processed?: { entry: bigint; fork: bigint; height: bigint };

  constructor(
    private readonly network: Network,
    private readonly signer: Signer,
    store: Store,
  ) {
    // All that is stored can be read from the chain again, so a full store must not shut the way out.
    this.#saved = new Saved(forgiving(store), `kestrel.exit.${network.params.chain}.${signer.key}`, null);
  }

  /** The blocks that each stage takes with an operator that cooperates, and with none, if blocks have room. */
  timeline(): Record<(typeof exitStages)[number], [shortest: bigint, longest: bigint]> {
    return {
      send: [1n, 1n],
      queue: [finalityDepth, this.network.params.overdueAfter],
      finality: [finalityDepth, finalityDepth],
      claim: [1n, 1n],
      deepen: [deepestReorg, deepestReorg],
    };
  }

  /** How the exit stood at its last step, if there is one. */
  progress(): ExitProgress | undefined {
    return this.#saved.get()?.progress;
  }

  /**
   * How many blocks a caller may let pass before the next step, to download less. It is 0 but in the long wait
   * for an operator who is away, when no reorg can drop the exit and it is not yet time for a fallback.
   */
  idleBlocks(): bigint {
    const progress = this.progress();
    if (progress?.stage !== "queue") return 0n;
    const { deadline, overdueAfter } = this.network.params;
    const stride = deadline / stepsPerDeadline;
    const waited = overdueAfter - progress.blocksLeft;
    return waited > deepestReorg && progress.blocksLeft > 2n * stride ? stride : 0n;
  }

  /** Starts an exit, unless one is under way. Nothing is sent until the first step. */
  begin(): void {
    if ((this.progress()?.stage ?? "done") !== "done") return;
    const overBefore = this.#seenOver;
    this.#saved.set({ id: randomU64(), pressedMs: Date.now(), overBefore, burns: [], progress: unstarted });
  }

  /** Unless an exit is under way, sees the final burns that pay her paid, as a part of the last. It burns nothing. */
  collect(): void {
    if ((this.progress()?.stage ?? "done") !== "done") return;
    const { burns = [], progress = unstarted } = this.#saved.get() ?? {};
    this.#saved.set({
      id: randomU64(),
      burns,
      startedAt: 0n,
      queued: 0n,
      onlyClaims: true,
      progress: { ...progress, stage: "claim" },
    });
  }

  /** Forgets an exit that is done. */
  dismiss(): void {
    if (this.progress()?.stage === "done") this.#saved.set(null);
  }

  /** Forgets an exit at any stage. What it has sent cannot be called back. */
  abandon(): void {
    this.#saved.set(null);
  }

  /** The balance some 40 blocks ago, which is the newest that a base node knows. It is only for showing. */
  async estimate(): Promise<bigint> {
    const { balance } = await this.network.rollupAccount(this.signer.key);
    const record = this.#saved.get();
    if (record?.progress.stage === "send" || record?.progress.stage === "queue") {
      this.#saved.set({ ...record, progress: { ...record.progress, expected: balance } });
    }
    return balance;
  }

  /** Notes how her earlier exits stand, for a press that no base node answers in time, and returns that. */
  async look(): Promise<ExitStatus> {
    const status = await this.network.exitStatus(this.signer.key);
    if (isOver(status)) this.#seenOver = status.exitHeight;
    return status;
  }

  /** Does what the chain lacks. Call it about once a block until the stage is "done", whatever it throws. */
  async step(): Promise<ExitProgress | undefined> {
    if ((this.progress()?.stage ?? "done") === "done") return this.progress();
    this.#stepping = this.#saved.get()?.id;
    const status = await this.network.exitStatus(this.signer.key);
    const { tip, opened, exitHeight } = status;
    const start = this.#start(status);
    const record = this.#update((stored) => ({ ...start, ...stored }));
    if (!record) return this.progress();

    if (record.onlyClaims) this.#report({ expected: 0n });
    const unsent = opened && exitHeight <= record.floor! && !record.onlyClaims;
    if (unsent && hasLapsed(record, tip)) {
      this.#update(() => ({ onlyClaims: true }));
      return this.step();
    }
    const lastBurnAt = record.emptyAt ?? record.startedAt!;
    if (unsent) {
      await this.#send(status, record.signedAt);
    } else if (exitHeight > tip.settled.clock) {
      await this.#follow(exitHeight, tip);
    } else if (tip.settled.height < lastBurnAt) {
      // A withdrawal to her shows only once it is final, even if she has no account to exit from.
      this.#report({ stage: "finality", blocksLeft: until(lastBurnAt + finalityDepth, tip) });
    } else if (!opened && !(await this.#isQueueFinal(record.queued!, tip))) {
      const latest = record.startedAt! + this.network.params.deadline + finalityDepth;
      this.#report({ stage: "finality", blocksLeft: max(1n, until(latest, tip)) });
    } else {
      await this.#finish(status, record);
      return this.progress();
    }
    this.#update(() => ({ waitingAt: tip.height }));
    await this.#claim(status.burns, tip); // earlier exits need not wait for this one
    return this.progress();
  }

  /**
   * Changes the record and returns it, unless the exit is over. Another tab may have finished it meanwhile,
   * and a finished exit must never wake up and take new money. Nor may a step that began in it end the next one.
   */
  #update(change: (record: ExitRecord) => Partial<ExitRecord>): ExitRecord | undefined {
    const record = this.#saved.get();
    if (!record || record.progress.stage === "done" || record.id !== this.#stepping) return undefined;
    const changed = { ...record, ...change(record) };
    this.#saved.set(changed);
    return changed;
  }

  #report(news: Partial<ExitProgress>): void {
    this.#update(({ progress }) => ({ progress: { ...progress, ...news } }));
  }

  /** What the first answer fixes. It may come so late that another device has made the exit, and seen it through. */
  #start(status: ExitStatus): Partial<ExitRecord> {
    const record = this.#saved.get();
    if (!record) return {};
    const { tip, exitHeight } = status;
    const blocksAgo = BigInt(Math.floor((Date.now() - (record.pressedMs ?? Date.now())) / this.network.params.blockMs));
    // A clock cannot say in which block she pressed, so any exit that had not been seen to end may have ended since.
    const mayHaveEndedSince = exitHeight > 0n && exitHeight !== record.overBefore && isOver(status);
    const onlyClaims = blocksAgo > exitLifetime || (blocksAgo > deepestReorg && mayHaveEndedSince);
    return { floor: tip.settled.clock, startedAt: tip.height, queued: tip.queueLength, onlyClaims };
  }

  /** The chain notes a forced withdrawal only for a key with an account. For any other, each entry may be one. */
  async #isQueueFinal(length: bigint, tip: Header): Promise<boolean> {
    if (length === 0n) return true;
    const { processed } = await this.network.header(tip.settled.height);
    return processed >= length || processed === tip.queueLength;
  }

  /** Offers an exit to the pool. A full pool may evict it, and a reorg may drop it, so every step offers it again. */
  async #send({ tip, turn }: ExitStatus, signedBefore: bigint | undefined): Promise<void> {
    const nextBlockTakes = (height: bigint) =>
      turn <= height && height <= tip.height && tip.height < height + exitLifetime;
    const signedAt = signedBefore !== undefined && nextBlockTakes(signedBefore) ? signedBefore : tip.height;
    this.#update(() => ({ signedAt }));
    this.#report({ stage: "send", blocksLeft: 1n });
    await this.network.post([signExit(this.network.params.chain, this.signer, signedAt)], exitSetbacks);
  }

  /** Sees a queued exit through to finality, by headers alone. */
  async #follow(entry: bigint, tip: Header): Promise<void> {
    if (tip.clock < entry) {
      this.#report({ stage: "queue", blocksLeft: until(entry + this.network.params.overdueAfter, tip) });
      const fellBack = await this.network.fallBack(entry, tip);
      if (fellBack) this.#report({ fellBack });
      return;
    }
    if (this.#processed?.entry !== entry || this.#processed.fork !== tip.fork) {
      this.#processed = { entry, fork: tip.fork, height: await this.network.processedAt(entry, tip) };
    }
    this.#report({ stage: "finality", blocksLeft: until(this.#processed.height + finalityDepth, tip) });
  }

  /** With the round's exit final: claims, goes round again if money has arrived since, or else waits out reorgs. */
  async #finish(status: ExitStatus, record: ExitRecord): Promise<void> {
    const { tip } = status;
    this.#report({ expected: 0n });
    if (record.progress.stage !== "deepen") this.#report({ stage: "claim", blocksLeft: 1n });
    await this.#claim(status.burns, tip);
    if (!record.listed) {
      const listed = await this.#claimOthers(0n, status);
      this.#update(() => ({ listed }));
    }

    const account = await this.network.rollupAccount(this.signer.key);
    if (account.clock < status.exitHeight) throw new KestrelError("unavailable", "a base node is behind");
    const arrived = account.balance > 0n || status.depositHeight > account.clock;
    const mayGoRound = record.progress.round < maxRounds && !record.onlyClaims && !mayBeOver(record, status);
    if (arrived && mayGoRound) return this.#goRoundAgain(record, account.balance, tip);
    if (!arrived && status.depositHeight > tip.settled.clock) {
      // It may be a forced withdrawal to her, which has been processed and does not show yet.
      this.#update(() => ({ listed: undefined }));
      return;
    }
    // An exit that may have run before the press shows nothing of what she has withdrawn since.
    const emptiedByExit = !status.opened || status.exitHeight + finalityDepth >= record.startedAt!;
    if (!arrived && !emptiedByExit && record.emptyAt === undefined) {
      const onlyClaims = record.onlyClaims || mayBeOver(record, status);
      this.#update(() => ({ emptyAt: account.height, listed: undefined, onlyClaims }));
      return;
    }
    await this.#awaitPayouts(status, arrived);
  }

  #goRoundAgain({ progress }: ExitRecord, expected: bigint, tip: Header): void {
    this.#update(() => ({ floor: tip.settled.clock, signedAt: tip.height, listed: undefined, waitingAt: tip.height }));
    this.#report({ stage: "send", blocksLeft: 1n, round: progress.round + 1, fellBack: false, expected });
  }

  /** Ends the exit once no reorg can reach the payout of any burn that it has seen. */
  async #awaitPayouts(status: ExitStatus, arrived: boolean): Promise<void> {
    const { burns = [], listed } = this.#saved.get() ?? {};
    const paid = await this.network.payouts(burns.map(({ index }) => index));
    const unpaid = burns.filter((_, i) => paid[i] === 0n);
    if (unpaid.length > 0) {
      this.#report({ stage: "claim", blocksLeft: 1n });
      const other = unpaid.find(({ index }) => !lists(status, index));
      if (other) await this.#claimOthers(other.index, status, unpaid);
      return;
    }
    const blocksLeft = until(max(0n, ...paid.map((height) => height + deepestReorg)), status.tip);
    if (blocksLeft > 0n) return this.#report({ stage: "deepen", blocksLeft });
    this.#report({ stage: "done", blocksLeft, more: arrived || listed === "some" });
  }

  /** Claims the burns that pay her and are not of her exits, from an index on: all of them, or some and her own. */
  async #claimOthers(from: bigint, status: ExitStatus, only?: ExitRecord["burns"]): Promise<"all" | "some"> {
    const wanted = (index: bigint) => !lists(status, index) && (only?.some((burn) => burn.index === index) ?? true);
    for (let pages = 0; pages < maxBurnPages; pages++) {
      const { tip, burns, next } = await this.network.burnsFor(this.signer.key, from);
      await this.#claim(
        burns.filter(({ claim }) => wanted(claim.proof.index)),
        tip,
      );
      if (next === undefined) return "all";
      if (only && next > only.at(-1)!.index) break;
      from = next;
    }
    // A withdrawal of her own may hold all her money, behind any amount of dust.
    for await (const { tip, burns } of this.network.ownBurns(this.signer.key)) {
      await this.#claim(
        burns.filter(({ claim }) => wanted(claim.proof.index)),
        tip,
      );
    }
    return "some";
  }

  /** Notes some burns, and offers a claim for each that is unpaid. */
  async #claim(listed: FinalBurn[], tip: Header): Promise<void> {
    // One that an earlier exit has only just seen paid for good may still be listed, and must not count twice.
    const burns = listed.filter((burn) => !isPaidForGood(burn, tip));
    if (burns.length === 0) return;
    burns.forEach(({ claim }) => checkClaim(claim, tip));
    this.#update((record) => {
      const seen = burns.map(({ claim }) => ({ index: claim.proof.index, amount: claim.amount }));
      const byIndex = new Map([...record.burns, ...seen].map((burn) => [burn.index, burn]));
      const all = [...byIndex.values()].sort((a, b) => Number(a.index - b.index));
      return { burns: all, progress: { ...record.progress, amount: sum(all.map(({ amount }) => amount)) } };
    });
    const unpaid = burns.filter(({ paidHeight }) => paidHeight === 0n);
    const claims = unpaid.map(({ claim }) => encodeClaim(this.network.params.chain, claim));
    await this.network.post(claims, claimSetbacks);
  }
}

/**
 * Whether another device may have seen this round through while this one was closed. Money that she has put in since
 * is not for this exit to take. No device is done until 40 blocks after the exit is final, and its burn is paid for good.
 */
function mayBeOver({ waitingAt }: ExitRecord, { tip, burns }: ExitStatus): boolean {
  const watched = waitingAt !== undefined && tip.height <= waitingAt + deepestReorg;
  return !watched && burns.every((burn) => isPaidForGood(burn, tip));
}

/** Whether the page was closed for too long to send an exit unasked: beyond the life of the one that it signed, if it did. */
function hasLapsed({ signedAt, waitingAt = signedAt }: ExitRecord, tip: Header): boolean {
  return waitingAt !== undefined && tip.height > waitingAt + (signedAt === undefined ? deepestReorg : exitLifetime);
}

function isOver({ tip, exitHeight, burns }: ExitStatus): boolean {
  return exitHeight <= tip.settled.clock && burns.every((burn) => isPaidForGood(burn, tip));
}

function isPaidForGood({ paidHeight }: FinalBurn, tip: Header): boolean {
  return paidHeight !== 0n && tip.height >= paidHeight + deepestReorg;
}

/** Whether a burn is among those of her exits. */
function lists(status: ExitStatus, index: bigint): boolean {
  return status.burns.some(({ claim }) => claim.proof.index === index);
}

function until(height: bigint, tip: Header): bigint {
  return max(0n, height - tip.height);
}
