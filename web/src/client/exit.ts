// Gets all of a rider's money out with no help from the operator (P5).
//
// Only what the chain cannot say is stored: the signed burns and the proved claims. Each step reads the
// base chain, and supplies whatever is missing there: a burn, a fallback batch, a claim. So carrying on
// after the page was closed, or after a reorg, is the same code as the first run.
//
// The follower supplies proofs, and hints of money that is not yet final. It can delay an exit by keeping a
// proof back, but not pass that off as an empty account: the proved nonce shows that the burn took effect.

import { fromHex, type Hash, max, randomU64, sum, toHex } from "./bytes";
import { deepestReorg, finalityDepth, type Header } from "./chain";
import { KestrelError, unless } from "./errors";
import type { Signer } from "./keys";
import type { Network } from "./network";
import { Saved, type Store } from "./store";
import { type Claim, everything, idOf, largest, lifetime, signRequest } from "./transactions";

/** The most burns of one exit, because anyone can keep an account from staying empty by paying it a cent. */
const maxRounds = 3;
/** The most burns of other origin that one exit claims, largest first, for the like reason. */
const maxOtherClaims = 32;
/** A burn's nonce lies this far ahead or more, where no payment that the operator holds back can have taken it. */
const nonceLeap = 1n << 40n;
/** Wallets count on from a burn's nonce, so an account whose next nonce is this near above it has used it. */
const nonceWake = 1n << 20n;

export const exitStages = ["burn", "queue", "finality", "claim", "deepen"] as const;

export interface ExitProgress {
  stage: (typeof exitStages)[number] | "done";
  /** How many burns it has taken so far. More than one means that money arrived meanwhile. */
  round: number;
  /** The blocks that this stage has left, at most. */
  blocksLeft: bigint;
  /** Whether this wallet had to post a fallback batch. */
  fellBack: boolean;
  /** What the proved claims add up to. */
  amount: bigint;
  /** Once done: what was still in the account or on its way there when the rounds ran out. */
  left: bigint;
}

interface Burn {
  id: Hash;
  encoded: string;
  nonce: bigint;
  expiry: bigint;
}

interface ExitRecord {
  burns: Burn[];
  claims: Claim[];
  progress: ExitProgress;
}

export class Exit {
  readonly #saved: Saved<ExitRecord | null>;
  #processed?: { entry: bigint; fork: bigint; height: bigint };
  /** The burn whose finality set off the last search for proofs. */
  #gatheredFor?: Hash;

  constructor(
    private readonly network: Network,
    private readonly signer: Signer,
    store: Store,
  ) {
    this.#saved = new Saved(store, `kestrel.exit.${network.params.chain}.${signer.key}`, null);
  }

  /** The blocks that each stage takes with an operator that cooperates, and with none. */
  timeline(): Record<(typeof exitStages)[number], [shortest: bigint, longest: bigint]> {
    return {
      burn: [1n, 1n],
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

  /** Starts an exit, unless one is under way. Nothing is sent until the first step. */
  begin(): void {
    if ((this.progress()?.stage ?? "done") !== "done") return;
    const progress: ExitProgress = { stage: "burn", round: 1, blocksLeft: 1n, fellBack: false, amount: 0n, left: 0n };
    this.#saved.set({ burns: [], claims: [], progress });
  }

  /** Forgets an exit that is done. */
  dismiss(): void {
    if (this.progress()?.stage === "done") this.#saved.set(null);
  }

  /** Does what the chain lacks. Call it about once a block until the stage is "done", whatever it throws. */
  async step(): Promise<ExitProgress | undefined> {
    const record = this.#saved.get();
    if (!record || record.progress.stage === "done") return record?.progress;
    const tip = await this.network.tip();
    const burn = record.burns.at(-1);
    const entry = burn && (await this.network.find(burn.id));
    if (entry === undefined) {
      await this.#force(burn, tip);
    } else if (tip.settled.clock < entry) {
      await this.#follow(entry, tip);
      await this.network.collect(record.claims); // earlier rounds need not wait for this one
    } else {
      await this.#finish(entry, tip);
    }
    return this.progress();
  }

  #update(change: (record: ExitRecord) => Partial<ExitRecord>): void {
    this.#saved.update((record) => record && { ...record, ...change(record) });
  }

  /** Another tab may have finished meanwhile, and a finished exit must never wake up and burn new money. */
  #report(news: Partial<ExitProgress>): void {
    this.#update(({ progress }) => (progress.stage === "done" ? {} : { progress: { ...progress, ...news } }));
  }

  /** Gets a burn into the queue: for the first time, or again after a reorg. */
  async #force(burn: Burn | undefined, tip: Header): Promise<void> {
    this.#report({ stage: "burn", blocksLeft: 1n });
    if (!(await this.network.baseAccount(this.signer.key)).opened) return this.#conclude(0n, tip);
    if (!burn || burn.expiry <= tip.height) {
      // Any nonce far ahead will do, so the follower's silence is no reason to wait.
      const account = await this.network.account(this.signer.key, tip).catch(() => undefined);
      const fresh = this.#sign(account?.final?.nextNonce ?? 0n, tip);
      this.#update(({ burns }) => ({ burns: [...burns.filter(({ id }) => id !== burn?.id), fresh] }));
      burn = fresh;
    }
    await unless("unknown_account", this.network.submit(fromHex(burn.encoded)));
  }

  #sign(next: bigint, tip: Header): Burn {
    // Only a jump can have taken an account near the last nonce, and that jump left a gap.
    const floor = next > largest - 2n * nonceLeap ? 0n : next;
    const [nonce, expiry] = [floor + nonceLeap + (randomU64() % nonceLeap), tip.height + lifetime];
    const request = { kind: "burn", to: this.signer.key, amount: everything, nonce, expiry } as const;
    const encoded = signRequest(this.network.params.chain, this.signer, request);
    return { id: idOf(encoded), encoded: toHex(encoded), nonce, expiry };
  }

  /** Sees a queued burn through to finality, by headers alone. */
  async #follow(entry: bigint, tip: Header): Promise<void> {
    if (tip.clock < entry) {
      this.#report({ stage: "queue", blocksLeft: until(entry + this.network.params.overdueAfter, tip) });
      if (await this.network.fallBack(entry, tip)) this.#report({ fellBack: true });
      return;
    }
    if (this.#processed?.entry !== entry || this.#processed.fork !== tip.fork) {
      this.#processed = { entry, fork: tip.fork, height: await this.network.processedAt(entry, tip) };
    }
    this.#report({ stage: "finality", blocksLeft: until(this.#processed.height + finalityDepth, tip) });
  }

  /** With the newest burn final: burns again if money has arrived since, or else sees the claims through. */
  async #finish(entry: bigint, tip: Header): Promise<void> {
    if (this.progress()?.stage !== "deepen") this.#report({ stage: "claim", blocksLeft: 1n });
    const { header, final, posted, observedDeposits } = await this.network.account(this.signer.key, tip);
    if (header.settled.clock < entry) return; // the follower is a block or two behind
    if (!final) throw new KestrelError("bad_proof", "the follower denies an account that the base chain knows");
    await this.#gather(final.nextNonce);
    const left = (posted?.balance || final.balance) + observedDeposits;
    const { burns } = this.#saved.get()!;
    if (left === 0n || burns.length >= maxRounds) return this.#conclude(left, tip);
    this.#update(() => ({ burns: [...burns, this.#sign(final.nextNonce, tip)] }));
    this.#report({ stage: "burn", round: burns.length + 1, fellBack: false });
  }

  /** Ends the exit once no reorg can reach any of its claims. */
  async #conclude(left: bigint, tip: Header): Promise<void> {
    const paid = await this.network.collect(this.#saved.get()!.claims);
    if (paid.includes(0n)) return this.#report({ stage: "claim", blocksLeft: 1n });
    const blocksLeft = until(max(0n, ...paid.map((height) => height + deepestReorg)), tip);
    this.#report(blocksLeft > 0n ? { stage: "deepen", blocksLeft } : { stage: "done", blocksLeft, left });
  }

  /** Stores the proofs of the newest burn, and of any others that pay the rider. A proof stays valid for good. */
  async #gather(provedNextNonce: bigint): Promise<void> {
    const { burns, claims } = this.#saved.get()!;
    const { id, nonce } = burns.at(-1)!;
    if (this.#gatheredFor === id) return;
    const found = [...claims, ...(await this.network.claimsOf([id]))];
    const tookEffect = nonce < provedNextNonce && provedNextNonce <= nonce + nonceWake;
    if (tookEffect && !found.some((claim) => claim.burn === id)) {
      throw new KestrelError("bad_proof", "the follower is keeping back the proof of a final burn");
    }
    const others = await this.network.claimsFor(this.signer.key);
    others.sort((a, b) => Number(b.amount - a.amount)).splice(Math.max(0, maxOtherClaims - claims.length));
    const all = [...new Map([...found, ...others].map((claim) => [claim.proof.index, claim])).values()];
    this.#update(() => ({ claims: all }));
    this.#report({ amount: sum(all.map((claim) => claim.amount)) });
    this.#gatheredFor = id;
  }
}

function until(height: bigint, tip: Header): bigint {
  return max(0n, height - tip.height);
}
