// The demo's rider: a well-known account that withdraws a little, whatever has been done to the operator.
// It is an ordinary client. It asks the operator once, and does all the rest with base nodes, so it needs no follower.

import { dialBaseNodes } from "@kestrel-transit/client/basenodes";
import type { Hash, Key } from "@kestrel-transit/client/bytes";
import { deepestReorg, finalityDepth, type Header } from "@kestrel-transit/client/chain";
import { codeOf, unless } from "@kestrel-transit/client/errors";
import { Stage } from "@kestrel-transit/client/gen/kestrel/v1/follower_pb";
import { named } from "@kestrel-transit/client/keys";
import { type FinalBurn, Network } from "@kestrel-transit/client/network";
import { nonceOf } from "@kestrel-transit/client/orders";
import { idOf, lifetime, signRequest } from "@kestrel-transit/client/transactions";
import type { Signal } from "@preact/signals";
import { services } from "../ui/page";
import { repeat } from "./live";
import { params, settings } from "./settings";

export const errandAmount = 5_00n;
const stepMs = 400;

export interface Errand extends Standing {
  id: string;
  /** The code that asking the operator ended in, or nothing if it confirmed. */
  refusal: string;
}

interface Standing {
  stage: Stage;
  /** Until the next stage, where that is known. */
  blocksLeft?: bigint;
  /** Whether the operator's own batch processed it. */
  byOperator?: boolean;
  failure?: string;
  /** Nothing can change it any more. */
  over?: boolean;
}

/** Starts a withdrawal, which goes on until its claim is beyond a reorg or another errand takes its place. */
export async function startErrand(rider: string, errand: Signal<Errand | undefined>): Promise<void> {
  const network = new Network({ ...services, base: dialBaseNodes(params.chain, settings.baseNodes) }, params);
  const signer = named(rider);
  const tip = await network.tip();
  const order = network.drawOrder(tip);
  const burn = { kind: "burn", to: signer.key, amount: errandAmount, expiry: tip.height + lifetime } as const;
  const tap = signRequest(params.chain, signer, { ...burn, nonce: order });
  const refusal = await network.pay(tap).then(() => "", codeOf);
  const request = network.takesForcedKinds
    ? signRequest(params.chain, signer, { ...burn, nonce: nonceOf(order, 1n), forced: true })
    : tap;
  const id = idOf(request);
  errand.value = { id, refusal, stage: Stage.UNSPECIFIED };

  const isCurrent = () => errand.value?.id === id && !errand.value.over;
  async function step() {
    const standing = await advance(network, signer.key, request, idOf(tap));
    if (isCurrent()) errand.value = { id, refusal, ...standing };
  }
  void repeat(stepMs, step, isCurrent);
}

/** Sends whatever the withdrawal lacks, and says how it stood before that. */
async function advance(network: Network, key: Key, request: Uint8Array, tapId: Hash): Promise<Standing> {
  const id = idOf(request);
  const tip = await network.tip();
  const entry = await unless("not_found", network.services.base.findRequest({ id }));
  if (!entry) {
    await network.submit(request);
    return { stage: Stage.UNSPECIFIED };
  }
  if (tip.clock < entry.height) {
    await network.fallBack(entry.height, tip);
    return { stage: Stage.OBSERVED, blocksLeft: entry.height + params.overdueAfter - tip.height };
  }

  const processed = await network.header(await network.processedAt(entry.height, tip));
  const byOperator = processed.batchClock >= entry.height;
  if (tip.settled.clock < entry.height) {
    return { stage: Stage.POSTED, byOperator, blocksLeft: processed.height + finalityDepth - tip.height };
  }

  const burn = await findBurn(network, key, [id, tapId]);
  if (burn) return { ...(await claim(network, burn, tip)), byOperator };
  // A burn is not listed if it failed, or if it was paid for good while this tab was hidden.
  const { receipts } = await network.services.base.getReceipts({ queueIndexes: [entry.queueIndex] });
  const [receipt] = receipts;
  if (!receipt?.request.length) return { stage: Stage.FINAL, byOperator };
  if (receipt.failure) return { stage: Stage.FINAL, byOperator, failure: receipt.failure, over: true };
  return { stage: Stage.CLAIMED, byOperator, over: true };
}

async function findBurn(network: Network, key: Key, ids: Hash[]): Promise<FinalBurn | undefined> {
  let from: bigint | undefined = 0n;
  while (from !== undefined) {
    const { burns, next }: Awaited<ReturnType<Network["burnsFor"]>> = await network.burnsFor(key, from);
    const burn = burns.find(({ claim }) => ids.includes(claim.burn));
    if (burn) return burn;
    from = next;
  }
  return undefined;
}

async function claim(network: Network, burn: FinalBurn, tip: Header): Promise<Standing> {
  if (burn.paidHeight > 0n) return { stage: Stage.CLAIMED, over: tip.height >= burn.paidHeight + deepestReorg };
  await network.collect([burn.claim]);
  return { stage: Stage.FINAL };
}
