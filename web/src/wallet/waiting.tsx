// What the wallet says of the bills that wait for a top-up.

import type { Header, Key } from "@kestrel-transit/client";
import { readPaymentsAfter } from "@kestrel-transit/client/account";
import { BlockSearch, stillSearched } from "@kestrel-transit/client/audit";
import { max, min } from "@kestrel-transit/client/bytes";
import type { Outcome } from "@kestrel-transit/client/receipts";
import { useSignal } from "@preact/signals";
import { money, shortAddress } from "../ui/format";
import { linkOf } from "../ui/links";
import type { LiveAccount } from "../ui/live";
import type { OtherPhones } from "../ui/otherphones";
import { Poll } from "../ui/session";
import { type WaitingBill, WaitingBills } from "../ui/waiting";

/** A form tells of what it sends. The chain tells of the rest: other devices' payments on both layers, and tickets. */
export function watchWaitingBills({ network, key: own }: LiveAccount, others: OtherPhones): WaitingBills {
  const waiting = new WaitingBills(network.params.chain, own);
  let blocks = new BlockSearch(network);
  /** The tip up to which each key's history has been read. */
  const searched = new Map<Key, Header>();
  const note = (rows?: Outcome[]) => rows?.forEach((row) => waiting.notePayment(row, row.order, row.batchHeight));

  async function searchHistory(key: Key, after: bigint, tip: Header): Promise<boolean> {
    const { rows, isWhole } = await readPaymentsAfter(
      network,
      key,
      max(after, stillSearched(searched.get(key), tip)),
      tip,
    );
    note(rows);
    if (isWhole) searched.set(key, tip);
    return isWhole;
  }

  async function searchAll(): Promise<boolean> {
    const tip = await network.tip();
    waiting.noteTip(tip);
    const after = waiting.list().reduce((lowest, { height = 0n }) => min(lowest, height), tip.height);
    const payers = [own, ...others.all.value.map((phone) => phone.key)];
    const histories = payers.map((key) => searchHistory(key, after, tip).catch(() => false));
    const onBase = await blocks.read(payers, after, tip);
    note(onBase);
    return (await Promise.all(histories)).every(Boolean) && onBase !== undefined;
  }

  const poll = new Poll(network, async () => {
    if (waiting.list().length === 0) blocks = new BlockSearch(network);
    const isWanted = !document.hidden && waiting.list().length > 0;
    waiting.isSearched.value = isWanted ? await searchAll().catch(() => false) : undefined;
  });
  document.addEventListener("visibilitychange", () => {
    waiting.isSearched.value = undefined;
    poll.now();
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
  /** How many payments to its payee she had been told of when she ticked the box. */
  const tickedAt = useSignal<number | undefined>(undefined);
  if (!bill.amount) return null;
  const isCovered = (account.spendable ?? 0n) >= bill.amount;
  const payments = bill.ordersSince?.length ?? 0;
  const isTicked = tickedAt.value === payments;
  const isSearched = waiting.isSearched.value;
  const mustAsk = bill.sentSince !== undefined || isSearched === false;
  const isOwed = isSearched !== undefined && (!mustAsk || isTicked);
  return (
    <div class="notice info stack tight" role="status">
      <p>
        {describe(bill, isSearched)}{" "}
        {isOwed && (isCovered ? "You have enough now." : "It waits here until you have enough.")}
      </p>
      {mustAsk && (
        <label class="consent">
          <input
            type="checkbox"
            checked={isTicked}
            onChange={(event) => (tickedAt.value = event.currentTarget.checked ? payments : undefined)}
          />
          {bill.sentSince === undefined
            ? "I have not paid this since, on any device."
            : "That was another purchase, and I still owe this one too."}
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

function describe({ to, name, amount = 0n, sentSince }: WaitingBill, isSearched?: boolean): string {
  const bill = `${money(amount)} to ${name || shortAddress(to)}`;
  if (sentSince === undefined && isSearched) return `You have yet to pay ${bill}.`;
  if (sentSince === undefined) {
    const doubt = isSearched === false ? " This page cannot see whether another device has paid it." : "";
    return `You had too little for ${bill}.${doubt}`;
  }
  if (sentSince === amount) return `You have sent ${bill} since you had too little for a bill of that amount.`;
  return `You have yet to pay ${bill}, unless the ${money(sentSince)} that you have sent them since took its place.`;
}
