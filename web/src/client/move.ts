// Moves all the money of one of a rider's phones, usually a lost one, to another.
//
// Whoever has the lost phone can spend from it, so the operator is asked first, which takes a moment. Nothing rests on
// its answer: the lost key also exits, and whatever reaches its base account is sent on. Every request signed here pays
// the rider's own key, so signing one twice does no harm, and each step can work from what the chain shows.

import type { Key } from "./bytes";
import { deepestReorg, type Header } from "./chain";
import { Exit } from "./exit";
import type { Signer } from "./keys";
import { briefly, type Network } from "./network";
import { Saved, type Store } from "./store";
import { checkClaim, everything, lifetime, type Request, signRequest } from "./transactions";

export class Move {
  readonly #exit: Exit;
  /** The height at which the lost key's base account was last seen to hold money. */
  readonly #sweptAt: Saved<bigint | null>;

  constructor(
    private readonly network: Network,
    private readonly from: Signer,
    private readonly to: Key,
    store: Store,
  ) {
    this.#exit = new Exit(network, from, store);
    this.#sweptAt = new Saved(store, `kestrel.move.${network.params.chain}.${from.key}`, null);
  }

  /** Nothing is sent until the first step. */
  begin(): void {
    this.#exit.begin();
  }

  /** Does what the chain lacks. Call it about once a block, whatever it throws, until it returns true. */
  async step(): Promise<boolean> {
    const tip = await this.network.tip();
    const stage = this.#exit.progress()?.stage ?? "done";
    // A burn that is made before the exit is final before it too, so none is left unclaimed when the exit ends.
    if (stage === "send" || stage === "queue") {
      await this.#askOperator(tip).catch(() => {}); // the exit takes whatever this does not
    }
    // One that keeps failing must not hold up the others.
    const results = await Promise.allSettled([this.#exit.step(), this.#sweepBase(tip), this.#claim()]);
    for (const result of results) {
      if (result.status === "rejected") throw result.reason;
    }
    const busy = results.slice(1).some((result) => result.status === "fulfilled" && result.value);
    if (stage !== "done" || busy) return false;
    this.#exit.dismiss();
    this.#sweptAt.set(null);
    return true;
  }

  /** Pays the balance over, or burns it to the new key if that has no rollup account to pay yet. */
  async #askOperator(tip: Header): Promise<void> {
    const { gateway } = this.network.services;
    const { balance, nextNonce } = await gateway.getConfirmedAccount({ key: this.from.key }, briefly);
    if (balance === 0n) return;
    const payable = await gateway.getConfirmedAccount({ key: this.to }, briefly).catch(() => undefined);
    if (payable) {
      await gateway.pay({ request: this.#sign("pay", balance, nextNonce, tip) }, briefly);
    } else if (balance >= this.network.params.fees.opening) {
      await gateway.pay({ request: this.#sign("burn", everything, nextNonce, tip) }, briefly);
    }
  }

  /** Sends on the lost key's base money. Says whether there was any, or a reorg could still bring some back. */
  async #sweepBase(tip: Header): Promise<boolean> {
    const [from, to] = await Promise.all([this.network.baseAccount(this.from.key), this.network.baseAccount(this.to)]);
    const { flat, opening } = this.network.params.fees;
    const hasBaseAccount = to.opened || to.balance > 0n || to.nextNonce > 0n;
    const fee = hasBaseAccount ? flat : flat + opening;
    if (from.balance > fee) {
      this.#sweptAt.set(tip.height);
      const height = await this.network.submit(this.#sign("transfer", from.balance - fee, from.nextNonce, tip));
      this.#sweptAt.set(height);
      return true;
    }
    const sweptAt = this.#sweptAt.get();
    return sweptAt !== null && tip.height <= sweptAt + deepestReorg;
  }

  /** Claims the final burns that pay the new key. Says whether any is not yet paid for good. */
  async #claim(): Promise<boolean> {
    const { tip, burns } = await this.network.burnsFor(this.to, 0n);
    const unpaid = burns.filter(({ paidHeight }) => paidHeight === 0n).map(({ claim }) => claim);
    unpaid.forEach((claim) => checkClaim(claim, tip));
    await this.network.collect(unpaid);
    return burns.length > 0;
  }

  #sign(kind: Request["kind"], amount: bigint, nonce: bigint, tip: Header): Uint8Array {
    const request = { kind, to: this.to, amount, nonce, expiry: tip.height + lifetime };
    return signRequest(this.network.params.chain, this.from, request);
  }
}
