// What a row of the wallet's activity cannot tell by itself: a top-up's fee, and which payment a refund is for.

import { type Activity, isRefundOf } from "@kestrel-transit/client";
import { useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";
import { moment, money } from "../ui/format";
import type { LiveAccount } from "../ui/live";

const inBlock: Activity["state"][] = ["queued", "processed", "posted", "final"];

interface Props {
  item: Activity;
  account: LiveAccount;
}

export function RowNote({ item, account }: Props) {
  if (item.to !== account.key) return null;
  if (item.kind === "deposit") {
    return item.from === account.key && inBlock.includes(item.state) ? (
      <TopUpFee item={item} account={account} />
    ) : null;
  }
  const paid = [...(account.activity.value ?? []), ...account.rides.value];
  const refunded = paid.find(
    (payment) => payment.kind === "pay" && payment.to === item.from && isRefundOf(payment, item),
  );
  return refunded ? <p class="small muted">A refund of what you paid at {moment(refunded.timeMs)}.</p> : null;
}

/** Her first top-up opened her account, unless the genesis did. */
function TopUpFee({ item, account }: Props) {
  const { network, key, activity, hasMore, historyFailed } = account;
  const { flat, opening } = network.params.fees;
  const first = activity.value?.findLast(
    ({ kind, to, state }) => kind === "deposit" && to === key && inBlock.includes(state),
  );
  const mayHaveOpened = opening > 0n && first?.id === item.id;
  const isOfGenesis = useSignal<boolean | undefined>(undefined);
  useEffect(() => {
    if (!mayHaveOpened) return;
    Promise.all([network.services.base.getRollupAccount({ key }), network.header(0n)]).then(
      ([{ proof }, { settled }]) => (isOfGenesis.value = proof !== undefined && proof.index < settled.accounts),
      () => {}, // the row then says "if"
    );
  }, [mayHaveOpened, account.tip.value !== undefined]);
  const hasOpened = mayHaveOpened && !isOfGenesis.value;
  const isSure = isOfGenesis.value === false && !hasMore.value && !historyFailed.value;
  let fee = money(flat);
  if (hasOpened) fee = isSure ? money(flat + opening) : `${fee}, or ${money(flat + opening)} if it was your first`;
  return hasOpened || flat > 0n ? <p class="small muted">The fee was {fee}.</p> : null;
}
