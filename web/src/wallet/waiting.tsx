// What the wallet says of the bills that wait for a top-up.

import { type Activity, deepestReorg, type Header, type Key, type Network, readHistory } from "@kestrel-transit/client";
import { max, min } from "@kestrel-transit/client/bytes";
import { useSignal } from "@preact/signals";
import { money, shortAddress } from "../ui/format";
import { linkOf } from "../ui/links";
import type { LiveAccount } from "../ui/live";
import type { OtherPhones } from "../ui/otherphones";
import { Poll } from "../ui/session";
import { type WaitingBill, WaitingBills } from "../ui/waiting";

const historyRows = [10, 100, 1000];

/** A form tells of what it sends. Her phones' histories tell of the rest: other devices' payments, and tickets. */
export function watchWaitingBills({ network, key: own }: LiveAccount, others: OtherPhones): WaitingBills {
  const waiting = new WaitingBills(network.params.chain, own);
  const searched = new Map<Key, bigint>();
  new Poll(network, async () => {
    const heights = waiting.list().map(({ height }) => height ?? 0n);
    if (document.hidden || heights.length === 0) return;
    const tip = await network.tip();
    for (const key of [own, ...others.all.value.map((phone) => phone.key)]) {
      const rows = await readBackTo(network, key, max(heights.reduce(min), searched.get(key) ?? 0n), tip);
      for (const row of rows.filter(({ from, order }) => from === key && order !== undefined)) {
        waiting.notePayment(row, row.batchHeight);
      }
      searched.set(key, tip.height - deepestReorg);
    }
  });
  return waiting;
}

async function readBackTo(network: Network, key: Key, height: bigint, tip: Header): Promise<Activity[]> {
  let rows: Activity[] = [];
  for (const limit of historyRows) {
    const { activity, more } = await readHistory(network, key, limit, tip);
    rows = activity;
    if (!more || (rows.at(-1)?.batchHeight ?? 0n) <= height) break;
  }
  return rows;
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
