// What the wallet says of the bills that wait for a top-up.

import { effect, untracked, useSignal } from "@preact/signals";
import { money, shortAddress } from "../ui/format";
import { linkOf } from "../ui/links";
import type { LiveAccount } from "../ui/live";
import { type WaitingBill, WaitingBills } from "../ui/waiting";

/** A form tells of what it sends. Her history tells of the rest: other devices' payments, and tickets. */
export function watchWaitingBills(account: LiveAccount): WaitingBills {
  const waiting = new WaitingBills(account.network.params.chain, account.key);
  effect(() => {
    for (const item of account.activity.value ?? []) {
      const isPaid = item.from === account.key && item.batchHeight !== undefined && !item.failure;
      if (isPaid && item.order !== undefined) untracked(() => waiting.notePayment(item, item.batchHeight));
    }
  });
  return waiting;
}

interface NoticeProps {
  waiting: WaitingBills;
  account: LiveAccount;
}

export function WaitingNotice(props: NoticeProps) {
  return (
    <>
      {props.waiting.list().map((bill) => (
        <BillNotice key={`${bill.to} ${bill.order} ${bill.amount}`} {...props} bill={bill} />
      ))}
    </>
  );
}

function BillNotice({ waiting, account, bill }: NoticeProps & { bill: WaitingBill }) {
  const isTicked = useSignal(false);
  if (!bill.amount) return null;
  const isCovered = (account.spendable ?? 0n) >= bill.amount;
  const isOwed = bill.sentSince === undefined || isTicked.value;
  return (
    <div class="notice info stack tight" role="status">
      <p>
        {describe(bill)} {isOwed && (isCovered ? "You have enough now." : "It waits here until you have enough.")}
      </p>
      {bill.sentSince !== undefined && (
        <label class="consent">
          <input
            type="checkbox"
            checked={isTicked.value}
            onChange={(event) => (isTicked.value = event.currentTarget.checked)}
          />
          That was another purchase, and I still owe this one too.
        </label>
      )}
      <div class="row">
        {isCovered && isOwed && (
          <button onClick={() => (location.hash = new URL(linkOf(bill)).hash)}>Go on to pay</button>
        )}
        <button onClick={() => waiting.forget(bill)}>Forget it</button>
      </div>
    </div>
  );
}

function describe({ to, name, amount = 0n, sentSince }: WaitingBill): string {
  const bill = `${money(amount)} to ${name || shortAddress(to)}`;
  if (sentSince === undefined) return `You have yet to pay ${bill}.`;
  if (sentSince === amount) return `You have sent ${bill} since you had too little for a bill of that amount.`;
  return `You have yet to pay ${bill}, unless the ${money(sentSince)} that you have sent them since took its place.`;
}
