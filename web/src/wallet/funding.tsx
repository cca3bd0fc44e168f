// Where base money comes from: the faucet of a local cluster, or else whoever sends some.

import { addressOf, deepestReorg, type Hash, Saved } from "@kestrel-transit/client";
import { ConsoleService } from "@kestrel-transit/client/gen/kestrel/v1/console_pb";
import { dial } from "@kestrel-transit/client/rpc";
import { forgiving } from "@kestrel-transit/client/store";
import { signal, useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { useAction } from "../ui/controls";
import type { LiveAccount } from "../ui/live";
import { Poll } from "../ui/session";
import { storage } from "../ui/storage";

const wasGiftUndone = signal(false);

/** The latest test money, while a reorg can reach it. Earlier releases stored no ID. */
function giftTo({ network, key }: LiveAccount): Saved<{ id?: Hash } | null> {
  return new Saved(forgiving(storage), `kestrel.gift.${network.params.chain}.${key}`, null);
}

/** The explorer's reorg is a press away, and drops all that it undoes. */
export function watchGift(account: LiveAccount): void {
  const { network } = account;
  new Poll(network, async () => {
    const gift = giftTo(account).get();
    if (!gift?.id) return;
    const tip = await network.tip();
    const height = await network.find(gift.id);
    wasGiftUndone.value = height === undefined;
    if (height !== undefined && tip.height > height + deepestReorg) giftTo(account).set(null);
  });
}

export function GiftUndone({ account }: { account: LiveAccount }) {
  function dismiss() {
    giftTo(account).set(null);
    wasGiftUndone.value = false;
  }
  return wasGiftUndone.value ? (
    <div class="notice warn line" role="status">
      A reorg undid the block that brought your test money. Top up has more.
      <button onClick={dismiss}>OK</button>
    </div>
  ) : null;
}

export function Funding({ account }: { account: LiveAccount }) {
  const hasFaucet = useSignal<boolean | undefined>(undefined);
  const { busy, fault, run } = useAction();
  useEffect(() => {
    void fetch("config.json")
      .then((response) => response.json())
      .then((config) => config.faucet === true)
      .catch(() => false)
      .then((faucet) => (hasFaucet.value = faucet));
  }, []);
  async function draw() {
    const { id } = await dial(ConsoleService, location.origin).faucet({ key: account.key });
    giftTo(account).set({ id });
    account.poll.now();
  }
  if (hasFaucet.value) {
    return (
      <>
        <button type="button" aria-disabled={busy || undefined} onClick={() => run(draw)}>
          {busy ? "Waiting for a block…" : "Get some test money"}
        </button>
        {fault}
      </>
    );
  }
  return hasFaucet.value === false && account.balances.value?.base === 0n ? (
    <p class="small muted">
      First have money sent to your address on the base chain: <code class="selectable">{addressOf(account.key)}</code>
    </p>
  ) : null;
}
