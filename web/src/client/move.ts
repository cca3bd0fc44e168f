// Moves all the money of one of a rider's phones, usually a lost one, to another.
//
// Whoever has the lost phone can spend from it, so the operator is asked first, which takes a moment. Nothing rests on
// its answer: the lost key also exits, and whatever reaches its base account is sent on. Every request signed here pays
// the rider's own key, so a second one does no harm: each step draws new orders for what the chain shows.
// It does not send money on again that has come back, or two phones that empty each other would spend it all on fees.

import type { Hash, Key } from "./bytes";
import { deepestReorg, type Header, transferFee } from "./chain";
import { classOf } from "./errors";
import { Exit } from "./exit";
import type { Signer } from "./keys";
import { briefly, type Network } from "./network";
import { forgiving, Saved, type Store } from "./store";
import { everything, idOf, lifetime, type Request, signRequest } from "./transactions";

/** What a step found on the base chain. */
interface Look {
  /** Whether there was anything to claim or send on. */
  moved: boolean;
  /** Whether the lost key had nothing to send on in the newest block that no reorg can reach. */
  emptyForGood: boolean;
  /** The burns below it that pay either key are paid for good. */
  oldestBurn: bigint;
}

/** What a move has sent. `expected` is what the new key would hold on that layer, had it spent nothing since. */
interface Sent {
  /** Whether any request may have taken effect. */
  any?: boolean;
  payment?: { expected: bigint };
  /** `height` is the tip whose balance it took. */
  transfer?: { id: Hash; height: bigint; expected: bigint };
  /** Whether the exit had been paid at the last step. */
  isExitPaid?: boolean;
}

export class Move {
  readonly #exit: Exit;
  /** A tip at which there was nothing to move, and how many burns were final, if every step since has found the same. */
  readonly #emptyAt: Saved<{ height: bigint; burns: bigint } | null>;
  readonly #sent: Saved<Sent>;

  constructor(
    private readonly network: Network,
    private readonly from: Signer,
    private readonly to: Key,
    store: Store,
  ) {
    this.#exit = new Exit(network, from, store);
    this.#emptyAt = new Saved(forgiving(store), `kestrel.emptied.${network.params.chain}.${from.key}`, null);
    this.#sent = new Saved(forgiving(store), `kestrel.moved.${network.params.chain}.${from.key}`, {});
  }

  /** Nothing is sent until the first step. */
  begin(): void {
    this.#sent.set({});
    this.#beginExit();
  }

  /** Forgets the move. An exit that is in the queue still runs, and pays the phone's own base account. */
  callOff(): void {
    this.#exit.abandon();
    this.#emptyAt.set(null);
  }

  /** Whether it has found any money to send, since it began. */
  hasSent(): boolean {
    return this.#sent.get().any === true;
  }

  #beginExit(): void {
    this.#exit.begin();
    this.#emptyAt.set(null);
  }

  /** Does what the chain lacks. Call it about once a block, whatever it throws, until it returns true. */
  async step(): Promise<boolean> {
    if (!this.#exit.progress()) this.#beginExit(); // a full store keeps nothing when the page loads again
    const tip = await this.network.tip();
    const stage = this.#exit.progress()?.stage ?? "done";
    // A burn that is made before the exit is final before it too, so none is left unclaimed when the exit ends.
    if (stage === "send" || stage === "queue") {
      await this.#askOperator(tip).catch(() => {}); // the exit takes whatever this does not
    }
    // What the exit brings is new money, also if somebody else claimed it so long ago that no node lists that.
    const isExitPaid = stage === "deepen" || stage === "done";
    if (isExitPaid !== Boolean(this.#sent.get().isExitPaid)) {
      this.#sent.update((sent) => ({ ...sent, isExitPaid, transfer: isExitPaid ? undefined : sent.transfer }));
    }
    // One that keeps failing must not hold up the other.
    const [exit, look] = await Promise.allSettled([this.#exit.step(), this.#moveRest(tip)]);
    if (exit.status === "rejected") throw exit.reason;
    // This does not wait for the base chain to be quiet, which anyone can prevent by burning a cent to either key.
    const exitAgain = stage === "done" && (await this.#hasRollupMoney());
    if (exitAgain) this.#beginExit();
    if (look.status === "rejected") throw look.reason;
    if (exitAgain || look.value.moved || !isExitPaid) {
      this.#emptyAt.set(null);
      return false;
    }
    if (!this.#isEmptyForGood(tip, look.value) || stage !== "done") return false;
    this.#exit.dismiss();
    this.#emptyAt.set(null);
    return true;
  }

  /**
   * After a look that began at a tip and found nothing to move: whether a block in which that was so is out of a reorg's
   * reach. It goes by that block and not by what it has sent, since the last transfer may be another device's.
   * It does not wait for a tip that it has seen to get that deep: under frequent reorgs none ever does.
   */
  #isEmptyForGood(tip: Header, { emptyForGood, oldestBurn }: Look): boolean {
    const since = this.#emptyAt.get() ?? { height: tip.height, burns: tip.settled.burns };
    this.#emptyAt.set(since);
    return tip.height >= since.height + deepestReorg && emptyForGood && oldestBurn >= since.burns;
  }

  /** Whether the lost key has money that its exit did not take. */
  async #hasRollupMoney(): Promise<boolean> {
    const account = await this.network.rollupAccount(this.from.key);
    const { tip, depositHeight, exitHeight } = await this.network.exitStatus(this.from.key);
    return account.balance > 0n || depositHeight > account.clock || exitHeight > tip.settled.clock;
  }

  /** Pays the balance over, or burns it to the new key if that has no rollup account to pay yet. */
  async #askOperator(tip: Header): Promise<void> {
    const { gateway } = this.network.services;
    const { balance } = await gateway.getConfirmedAccount({ key: this.from.key }, briefly);
    if (balance === 0n) return;
    const payable = await gateway.getConfirmedAccount({ key: this.to }, briefly).catch(() => undefined);
    if (payable) {
      const mayHaveComeBack = payable.balance < (this.#sent.get().payment?.expected ?? 0n);
      if (mayHaveComeBack) return;
      await this.#note(this.network.pay(this.#sign("pay", balance, tip)));
      this.#sent.update((sent) => ({ ...sent, payment: { expected: payable.balance + balance } }));
    } else if (balance >= this.network.params.fees.opening) {
      await this.#note(this.network.pay(this.#sign("burn", everything, tip)));
    }
  }

  /**
   * Claims the burns of both keys, since a thief could claim the lost one's at any time, and then sends on the base
   * money. In that order, since a claim pays the burn's sender if there is no room for its recipient's account.
   */
  async #moveRest(tip: Header): Promise<Look> {
    const pages = await Promise.allSettled([this.to, this.from.key].map((key) => this.network.claimPage(key, 0n)));
    const paidAt = pages[1]?.status === "fulfilled" ? pages[1].value.paidAt : 0n;
    // What a burn pays after the last transfer is new money.
    if (paidAt > (this.#sent.get().transfer?.height ?? paidAt)) {
      this.#sent.update((sent) => ({ ...sent, transfer: undefined }));
    }
    const look = { ...(await this.#sweepBase(tip)), oldestBurn: tip.settled.burns };
    for (const page of pages) {
      if (page.status === "rejected") throw page.reason;
      const { unpaid, oldest, next } = page.value;
      look.moved ||= unpaid || next !== undefined;
      if (oldest !== undefined && oldest < look.oldestBurn) look.oldestBurn = oldest;
    }
    return look;
  }

  /** Sends on the lost key's base money. */
  async #sweepBase(tip: Header): Promise<Omit<Look, "oldestBurn">> {
    const [from, to] = await Promise.all([this.network.baseAccount(this.from.key), this.network.baseAccount(this.to)]);
    const fee = transferFee(this.network.params, to);
    if (from.balance <= fee) return { moved: false, emptyForGood: from.fixedBalance <= fee };
    const last = this.#sent.get().transfer;
    const lastAt = last && to.balance < last.expected ? await this.network.find(last.id) : undefined;
    // The last transfer has arrived and left again, so this may be the same money.
    if (lastAt !== undefined) return { moved: false, emptyForGood: tip.height >= lastAt + deepestReorg };

    const amount = from.balance - fee;
    const request = this.#sign("transfer", amount, tip);
    const transfer = { id: idOf(request), height: tip.height, expected: to.balance + amount };
    // Both are stored first, since the answer may be lost.
    this.#emptyAt.set(null);
    this.#sent.update((sent) => ({ ...sent, transfer }));
    await this.#note(this.network.submit(request));
    return { moved: true, emptyForGood: false };
  }

  /** Waits for a request's answer, and notes whether it may have taken effect. */
  async #note(answer: Promise<unknown>): Promise<void> {
    const mayHaveRun = await answer.then(
      () => true,
      (error) => classOf(error) === "unknown",
    );
    if (mayHaveRun) this.#sent.update((sent) => ({ ...sent, any: true }));
    await answer;
  }

  #sign(kind: Request["kind"], amount: bigint, tip: Header): Uint8Array {
    const request = { kind, to: this.to, amount, nonce: this.network.drawOrder(tip), expiry: tip.height + lifetime };
    return signRequest(this.network.params.chain, this.from, request);
  }
}
