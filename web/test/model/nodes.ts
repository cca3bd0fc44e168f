// An honest base node, gateway and follower of the chain in chain.ts. They answer the calls that a wallet makes.

import { create } from "@bufbuild/protobuf";
import { KestrelError } from "../../src/client";
import { concat, fromHex, type Hash, type Key, max, u32, u64 } from "../../src/client/bytes";
import { finalityDepth } from "../../src/client/chain";
import { Tier } from "../../src/client/gen/kestrel/v1/common_pb";
import { OrderState, ReceiptSchema, Stage } from "../../src/client/gen/kestrel/v1/follower_pb";
import { named } from "../../src/client/keys";
import { formatOrder, heightOf, orderOf, parseOrder, tryOf } from "../../src/client/orders";
import { type Chain, chainId, type Ledger, type Run, txOf } from "./chain";

/** The operator covers this payee's fares. */
const listed = named("metro").key;

/** `hold` is told of each request that is confirmed, or that a block has taken. */
export function nodesOf(chain: Chain, hold: (id: Hash) => void) {
  const fixed = () => chain.at(chain.fixed);
  const burnsOf = (ledger: Ledger) => ledger.runs.filter(({ tx, failure }) => tx.kind === "burn" && !failure);

  function receiptOf(run: Run | undefined) {
    if (!run) return undefined;
    const { tx, height: batchHeight, position, covered } = run;
    const burnIndex = burnsOf(chain.at()).indexOf(run);
    return create(ReceiptSchema, {
      id: tx.id,
      kind: tx.kind,
      from: tx.from,
      to: tx.to,
      amount: tx.amount,
      batchHeight,
      position,
      covered,
      stage: batchHeight + finalityDepth <= chain.height ? Stage.FINAL : Stage.POSTED,
      failure: covered ? "" : run.failure, // as the transport gives it
      order: formatOrder(orderOf(tx.nonce)),
      try: Number(tryOf(tx.nonce)),
      burnIndex: burnIndex < 0 ? undefined : BigInt(burnIndex),
    });
  }

  async function getOrder({ questions }: { questions: { payer: Key; order: string }[] }) {
    const orders = questions.map(({ payer, order }) => {
      const runs = chain
        .at()
        .runs.filter(({ tx }) => tx.kind !== "deposit" && tx.from === payer && orderOf(tx.nonce) === parseOrder(order));
      const [paid, covered] = [runs.find(({ failure }) => !failure), runs.find((run) => run.covered)];
      const declined = runs.findLast((run) => run.failure === "insufficient_funds" && !run.covered);
      const isClosed = chain.at().nextTry(payer, false, parseOrder(order)) === 32n;
      let state = isClosed ? OrderState.FORGOTTEN : OrderState.OPEN;
      if (paid ?? covered) state = paid ? OrderState.PAID : OrderState.COVERED;
      return {
        state,
        tier: Tier.FINAL,
        paid: receiptOf(paid),
        covered: receiptOf(covered),
        declined: receiptOf(declined),
      };
    });
    return { orders, height: chain.height };
  }

  const base = {
    getOrder,
    async getChain() {
      const mandate = { ordersFrom: 0n, version5From: 0n };
      return { chain: chainId, tip: chain.header(chain.height), mandate, finalMandate: mandate };
    },
    getBlock: async ({ height }: { height: bigint }) => ({ header: chain.header(height) }),
    getExit: async () => ({ tip: chain.header(chain.height), opened: true, turn: 0n, exitHeight: 0n, burns: [] }),
    getRollupAccount: async ({ key }: { key: Key }) => ({
      height: chain.fixed,
      clock: fixed().clock,
      nextNonce: 0n,
      gaps: fixed().gaps(key),
    }),
    getBaseAccounts: async ({ keys, order }: { keys: Key[]; order?: string }) => ({
      accounts: keys.map((key) => ({
        exists: true,
        orderClosed: order !== undefined && chain.at().nextTry(key, true, parseOrder(order)) === 32n,
      })),
    }),
    async findRequest({ id }: { id: Hash }) {
      const mined = chain.at().mined.get(id);
      if (!mined) throw new KestrelError("not_found");
      return {
        height: mined.height,
        queueIndex: BigInt(
          Math.max(
            0,
            chain.at().queue.findIndex(({ tx }) => tx.id === id),
          ),
        ),
      };
    },
    async submit({ transactions }: { transactions: Uint8Array[] }) {
      const tx = txOf(transactions[0]!);
      const code = chain.at().mined.has(tx.id) ? undefined : chain.mine(tx);
      if (!code) hold(tx.id);
      return { results: [code ? { failure: { code } } : { height: chain.at().mined.get(tx.id)!.height }] };
    },
    async getReceipts({ positions, queueIndexes = [] }: { positions?: bigint[]; queueIndexes?: bigint[] }) {
      const { runs } = fixed();
      const found =
        positions?.map((at) => runs[Number(at)]) ??
        queueIndexes.map((at) => runs.find((run) => run.queueIndex === Number(at)));
      return {
        receipts: found.map((run) => ({
          request: run?.tx.bytes ?? new Uint8Array(),
          failure: run?.failure,
          covered: run?.covered,
          batchHeight: run?.height,
        })),
      };
    },
    // Every final burn has long been claimed.
    getBurns: async () => ({ tip: chain.header(chain.height), burns: [] }),
    getPayouts: async ({ burnIndexes }: { burnIndexes: bigint[] }) => ({
      heights: burnIndexes.map(() => max(1n, chain.fixed)),
    }),
    async getBurnLog({ fromIndex }: { fromIndex: bigint }) {
      const tx = burnsOf(fixed())[Number(fromIndex)]?.tx;
      return {
        burns: tx ? concat(Uint8Array.of(2), u32(0), fromHex(tx.to), u64(tx.amount), fromHex(tx.id)) : new Uint8Array(),
      };
    },
  };

  /** What the operator has made of a request. It forgets what is final. */
  function runOf(id: Hash): Run | undefined {
    if (!chain.isOperatorUp) throw new KestrelError("unavailable");
    return chain.confirmed().runs.find(({ tx, height }) => tx.id === id && height + finalityDepth > chain.height);
  }

  const gateway = {
    async pay({ request }: { request: Uint8Array }) {
      const tx = txOf(request);
      const earlier = runOf(tx.id);
      if (tx.forced) throw new KestrelError("wrong_kind");
      if (earlier && (!earlier.failure || earlier.covered)) return { position: earlier.position };
      const ledger = chain.confirmed();
      const known = chain.cutOffAt;
      if (known && heightOf(orderOf(tx.nonce)) > known + finalityDepth) throw new KestrelError("too_early");
      const refusal = ledger.refusal(tx, ledger.batchClock);
      if (refusal === "insufficient_funds") chain.unposted.push({ tx, mode: "void" });
      if (refusal) throw new KestrelError(refusal);
      chain.unposted.push({ tx, mode: tx.to === listed ? "covered" : "pay" });
      hold(tx.id);
      return { position: BigInt(ledger.runs.length) };
    },
    async getTerms() {
      if (!chain.isOperatorUp) throw new KestrelError("unavailable");
      return { height: chain.cutOffAt ?? chain.height };
    },
    async getConfirmation({ id }: { id: Hash }) {
      const run = runOf(id);
      if (!run || run.queueIndex !== undefined || run.isVoid) throw new KestrelError("not_found");
      return { position: run.position, dropped: run.covered ? "" : (run.failure ?? "") };
    },
  };

  return { base, gateway, follower: { getOrder } };
}
