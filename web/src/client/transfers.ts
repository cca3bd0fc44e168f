// Sends a key's base money to another base account. It needs only the base chain, and pays no bill.

import type { Activity } from "./activity";
import type { Hash, Key } from "./bytes";
import { transferFee } from "./chain";
import type { Signer } from "./keys";
import type { Network } from "./network";
import type { Order } from "./orders";
import { isSettled } from "./purchase";
import type { Intent } from "./send";
import type { Store } from "./store";
import { Purchases } from "./wallet";

/** The most that are listed once they have ended. */
const maxEnded = 32;

export interface Transfer extends Omit<Activity, "state"> {
  /** It is "sent" while a block has it that a reorg can reach. */
  state: Exclude<Activity["state"], "queued"> | "sent";
  order: Order;
}

export class Transfers {
  readonly #purchases: Purchases;

  constructor(
    private readonly network: Network,
    signer: Signer,
    store: Store,
  ) {
    this.#purchases = new Purchases(network, signer, store, ["transfer"]);
  }

  /** The latest transfers from this browser, newest first. */
  list(): Transfer[] {
    return this.#purchases.list().map(asTransfer);
  }

  /** Stops listing a transfer. If it is charged after all, it is listed again. */
  dismiss(id: Hash): void {
    this.#purchases.forget(id);
  }

  /** What a transfer to a key costs on top of its amount, at most. */
  async feeTo(to: Key): Promise<bigint> {
    return transferFee(this.network.params, await this.network.baseAccount(to));
  }

  /** It throws only if nothing new was sent. Otherwise the answer says how far the transfer got. */
  async send(to: Key, amount: bigint, intent: Intent = {}): Promise<Transfer> {
    return asTransfer(await this.#purchases.buy({ kind: "transfer", to, amount }, intent));
  }

  /** It keeps its order, and so is charged once. */
  async sendAgain(id: Hash): Promise<Transfer> {
    return asTransfer(await this.#purchases.again(id, {}));
  }

  /** Brings each transfer up to date, and puts back any that a reorg has taken. Call it about once a block. */
  async tend(): Promise<void> {
    const records = this.#purchases.records();
    const ended = records.filter(({ purchase }) => isSettled(purchase));
    for (const record of ended.slice(maxEnded)) this.#purchases.sender.outbox.remove(record);
    if (ended.length < records.length) await this.#purchases.look(await this.network.tip());
  }
}

function asTransfer(activity: Activity): Transfer {
  const { state, order } = activity;
  if (state === "failed") return { ...activity, order: order!, state: "declined" };
  return { ...activity, order: order!, state: state === "queued" ? "sent" : state };
}
