// The demo's rider: a well-known account that withdraws a little, whatever has been done to the operator.
// It is an ordinary client, and each step that the page ticks off is read back from a follower.

import type { Signal } from "@preact/signals";
import { deepestReorg } from "../client/chain";
import { codeOf } from "../client/errors";
import { type Receipt, Stage } from "../client/gen/kestrel/v1/follower_pb";
import { named } from "../client/keys";
import { briefly, Network } from "../client/network";
import { idOf, lifetime, signRequest } from "../client/transactions";
import { services } from "../ui/page";
import { repeat } from "./live";
import { stageOf } from "./receipt";

export const errandAmount = 5_00n;
const stepMs = 400;

export interface Errand {
  id: string;
  /** The code that asking the operator ended in, or nothing if it confirmed. */
  refusal: string;
  receipt?: Receipt;
}

/** Starts a withdrawal, which goes on until its claim is beyond a reorg or another errand takes its place. */
export async function startErrand(rider: string, errand: Signal<Errand | undefined>): Promise<void> {
  const network = await Network.open(services);
  const signer = named(rider);
  const tip = await network.tip();
  const { posted } = await services.follower.getAccount({ key: signer.key });
  // The time keeps it clear of any nonce that is confirmed or queued, and not posted yet.
  const [nonce, expiry] = [(posted?.nextNonce ?? 0n) + BigInt(Date.now()), tip.height + lifetime];
  const request = signRequest(network.params.chain, signer, {
    kind: "burn",
    to: signer.key,
    amount: errandAmount,
    nonce,
    expiry,
  });
  const id = idOf(request);
  const refusal = await services.gateway.pay({ request }, briefly).then(() => "", codeOf);
  errand.value = { id, refusal };

  let over = false;
  const step = async () => {
    const { receipts, height } = await services.follower.getStatus({ ids: [id] });
    const receipt = receipts[0]!;
    if (errand.value?.id !== id) return;
    errand.value = { id, refusal, receipt };
    const stage = stageOf(receipt);
    if (stage === Stage.UNSPECIFIED) await network.submit(request);
    else if (stage === Stage.FINAL && receipt.failure) over = true;
    else if (stage === Stage.FINAL) await network.collect(await network.claimsOf([id]));
    else if (stage === Stage.CLAIMED) over = height >= receipt.claimHeight! + deepestReorg;
  };
  void repeat(stepMs, step, () => !over && errand.value?.id === id);
}
