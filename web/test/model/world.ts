// The real client against the chain of chain.ts, in one process and on a virtual clock. Any call can be lost before or
// after it takes effect, and a device can die at any write. It checks the wallet's promises at every call and every row.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import {
  type Activity,
  KestrelError,
  Network,
  type Params,
  type Store,
  type Transfer,
  Transfers,
  Wallet,
} from "../../src/client";
import { type Hash, toHex } from "../../src/client/bytes";
import { named } from "../../src/client/keys";
import { isOnBase } from "../../src/client/transactions";
import { orderOf } from "../../src/client/orders";
import { Chain, chainId, deadline, Ledger, type Tx, txOf } from "./chain";
import { nodesOf } from "./nodes";

export const [rider, kiosk, agency] = [named("alice"), named("kiosk").key, named("metro").key];
const params: Params = {
  chain: chainId,
  development: true,
  blockMs: 2000,
  deadline,
  overdueAfter: deadline + 1n,
  fees: { flat: 0n, opening: 0n },
};

/** What becomes of one call. */
export type Fault = "lost call" | "lost answer" | "busy" | undefined;

export class Crash extends Error {}

export function virtualClock(t: TestContext): void {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: 1e12 });
}

export class World {
  readonly chain: Chain;
  /** Every request that has left a device. Whoever has seen one can present it at any time. */
  readonly seen = new Map<Hash, Tx>();
  /** The requests that an answer has called confirmed, or a block has held. */
  readonly held = new Set<Hash>();
  readonly nodes;
  /** Is asked before each call, with its name. */
  fault: (call: string) => Fault = () => undefined;
  /** Is asked at each write and each flush. */
  crashes: () => boolean = () => false;
  /** What a device was told is over, to be held against the final chain. */
  readonly verdicts: (Activity | Transfer)[] = [];
  /** Promises that were broken inside a call, where the client would take an error for a lost answer. */
  readonly broken: string[] = [];

  constructor(
    private readonly t: TestContext,
    balance = 100_00n,
  ) {
    const genesis = new Ledger();
    for (const onBase of [false, true]) genesis.credit(rider.key, onBase, balance);
    this.chain = new Chain(genesis);
    this.nodes = nodesOf(this.chain, (id) => this.held.add(id));
    this.mine(70);
  }

  mine(blocks: number): void {
    for (let i = 0; i < blocks; i++) this.chain.mine();
    this.t.mock.timers.tick(blocks * params.blockMs);
  }

  /** Runs some work to its end, and whatever it has begun without waiting, with no time spent on pauses. */
  async run<Answer>(work: Promise<Answer>): Promise<Answer> {
    let isDone = false;
    const ended = work.finally(() => (isDone = true));
    ended.catch(() => {});
    do {
      await new Promise(setImmediate);
      if (!isDone) this.t.mock.timers.tick(250);
    } while (!isDone);
    assert.deepEqual(this.broken, []);
    return ended;
  }

  /** The requests that have charged the rider, by now. */
  charges(ledger = this.chain.at()): Tx[] {
    const onRollup = ledger.runs.filter(({ tx, failure }) => !failure && tx.kind !== "deposit").map(({ tx }) => tx);
    return [...onRollup, ...[...ledger.mined.values()].map(({ tx }) => tx).filter(({ kind }) => isOnBase(kind))];
  }

  /** Somebody who has kept a request presents it. */
  async present({ bytes, kind, forced }: Tx): Promise<void> {
    if (forced || isOnBase(kind)) await this.nodes.base.submit({ transactions: [bytes] });
    else await this.nodes.gateway.pay({ request: bytes }).catch(() => {});
  }

  /** No row may say more than the chain shows. */
  judge(row: Activity | Transfer): void {
    const fixed = this.chain.at(this.chain.fixed);
    const isOfOrder = ({ nonce, kind }: Tx) => orderOf(nonce) === row.order && isOnBase(kind) === isOnBase(row.kind);
    const charge = this.charges(fixed).find(isOfOrder);
    const cover = fixed.runs.find(({ tx, covered }) => covered && isOfOrder(tx))?.tx;
    const told = `she was told "${row.state}" of order ${row.order}`;
    if (["final", "claimed"].includes(row.state))
      assert.deepEqual([charge?.id, charge?.to, charge?.amount], [row.id, row.to, row.amount], told);
    if (row.state === "repeat" && row.over) assert.equal((charge ?? cover)?.to, row.to, told);
    if (row.state === "covered" && row.over) assert(cover && charge?.to !== row.to, told);
    if (row.over && ["failed", "declined"].includes(row.state)) this.verdicts.push(row);
  }

  /** Whatever was called over and unpaid has not been charged since. */
  judgeVerdicts(): void {
    const charged = this.charges().map(({ id }) => id);
    for (const { id, failure } of this.verdicts)
      assert(!charged.includes(id), `${id} was called ${failure} for good, and was charged`);
  }
}

/** A phone with the rider's key. Its disk has only what has been flushed. */
export class Device {
  disk = new Map<string, string>();
  wallet!: Wallet;
  transfers!: Transfers;
  network!: Network;
  #life = { isAlive: true };
  #presses = 0;

  /** A program leaves its retries to `tend`. */
  constructor(
    private readonly world: World,
    private readonly isProgram = false,
  ) {
    this.restart();
  }

  /** The program dies, and starts again from its disk, or from another. */
  restart(disk = this.disk): void {
    this.#life.isAlive = false;
    this.#life = { isAlive: true };
    const life = this.#life;
    this.disk = new Map(disk);
    const items = new Map(disk);
    const write = (change: () => unknown) => {
      if (life.isAlive && this.world.crashes()) life.isAlive = false;
      if (!life.isAlive) throw new Crash();
      change();
    };
    const store: Store = {
      getItem: (name) => items.get(name) ?? null,
      setItem: (name, text) => write(() => items.set(name, text)),
      removeItem: (name) => items.has(name) && write(() => items.delete(name)),
      key: (index) => [...items.keys()][index] ?? null,
      flush: async () => write(() => (this.disk = new Map(items))),
    };
    const link = (calls: object) =>
      new Proxy(calls, {
        get: (_, name: string) => (request: never) => this.#call(life, name, Reflect.get(calls, name), request),
      });
    const { base, gateway, follower } = this.world.nodes;
    this.network = new Network({ base: link(base), gateway: link(gateway), follower: link(follower) } as never, params);
    this.wallet = new Wallet(this.network, rider, store);
    this.transfers = new Transfers(this.network, rider, store);
    if (this.isProgram) return;
    // As the pages do.
    const [buy, send] = [this.wallet.buy.bind(this.wallet), this.transfers.send.bind(this.transfers)];
    this.wallet.buy = (terms, intent) => buy(terms, { ...intent, mayBeReplaced: true });
    this.transfers.send = (to, amount, intent) => send(to, amount, { ...intent, mayBeReplaced: true });
  }

  async #call(life: { isAlive: boolean }, name: string, answer: (request: never) => Promise<unknown>, request: never) {
    const { world } = this;
    if (!life.isAlive) throw new Crash();
    if (!answer) world.broken.push(`the model has no ${name}`);
    const { request: tap, transactions = tap ? [tap] : [] }: { request?: Uint8Array; transactions?: Uint8Array[] } =
      request;
    for (const tx of transactions.map(txOf)) {
      const isStored = [...this.disk.values()].some((text) => text.includes(toHex(tx.bytes)));
      if (!isStored) world.broken.push("a request was sent before the disk had it");
      if (this.#presses === 0 && !this.isProgram && !world.held.has(tx.id))
        world.broken.push("a request that nobody had taken was sent unasked");
      world.seen.set(tx.id, tx);
    }
    const fault = world.fault(name);
    if (fault === "busy") throw new KestrelError("busy");
    if (fault === "lost call") throw new KestrelError("outcome_unknown");
    const reply = await answer(request);
    if (fault === "lost answer") throw new KestrelError("outcome_unknown");
    return reply;
  }

  /** She presses a button, and gets a row or an error. She gets neither if the program died meanwhile, and then it starts again. */
  async press<Row extends Activity | Transfer>(act: () => Promise<Row>): Promise<Row | KestrelError | undefined> {
    this.#presses++;
    const answer = await this.#whileAlive(act).finally(() => this.#presses--);
    if (answer && !(answer instanceof KestrelError)) this.world.judge(answer);
    return answer;
  }

  /** One poll. It gives the rows, unless a node that it needs was silent. */
  async poll(): Promise<(Activity | Transfer)[] | undefined> {
    const rows = await this.#whileAlive(async () => {
      const activity = await this.wallet.tend(await this.network.tip());
      await this.transfers.tend();
      return [...activity, ...this.transfers.list()];
    });
    if (rows instanceof KestrelError) return undefined;
    rows?.forEach((row) => this.world.judge(row));
    return rows;
  }

  async #whileAlive<Answer>(act: () => Promise<Answer>): Promise<Answer | KestrelError | undefined> {
    const answer = await this.world.run(act()).catch((error) => {
      if (error instanceof KestrelError) return error;
      if (!(error instanceof Crash)) throw error;
      return undefined;
    });
    if (this.#life.isAlive) return answer;
    this.restart();
    return undefined;
  }
}

/** The same numbers for the same seed, each below its bound. */
export function seeded(seed: number): (bound: number) => number {
  let state = BigInt(seed);
  return (bound) => {
    state = BigInt.asUintN(64, state * 6364136223846793005n + 1442695040888963407n);
    return Number(state >> 33n) % bound;
  };
}
