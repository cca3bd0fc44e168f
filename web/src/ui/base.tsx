// A key's money on the base chain, and sending it on. None of it needs the operator or a follower.

import { addressOf, deepestReorg, formatOrder, type Network, type Order, type Signer } from "@kestrel-transit/client";
import { max } from "@kestrel-transit/client/bytes";
import type { Store } from "@kestrel-transit/client/store";
import { isHeld, type Transfer, Transfers } from "@kestrel-transit/client/transfers";
import { signal, useSignal } from "@preact/signals";
import { Fragment } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { clearAddress, formInAddress, putInAddress } from "./address";
import { Dialog, Done, Form, Mistake, textOf, useAction } from "./controls";
import { decimal, money, parseMoney, shortAddress, wait } from "./format";
import { type Bill, parseBill } from "./links";
import { Earlier, useAnswerShown, useOrder } from "./order";
import { findOtherPhones } from "./phonebook";
import { Poll } from "./session";
import { reason, repeatIsSafe } from "./words";

const transfersShown = 3;

/** A base account, kept up to date. */
export class LiveBase {
  readonly balance = signal<bigint | undefined>(undefined);
  readonly recent = signal<Transfer[]>([]);
  readonly transfers: Transfers;
  readonly poll: Poll;

  constructor(
    readonly network: Network,
    readonly signer: Signer,
    store: Store,
  ) {
    this.transfers = new Transfers(network, signer, store, () => findOtherPhones(network, signer.key));
    this.poll = new Poll(network, async () => {
      if (document.hidden) return;
      this.recent.value = this.transfers.list();
      try {
        this.balance.value = (await network.baseAccount(signer.key)).balance;
      } finally {
        await this.transfers.tend(); // also with no signal, so that her word for a transfer does not wait for one
        this.recent.value = this.transfers.list();
      }
    });
    document.addEventListener("visibilitychange", () => this.poll.now());
  }
}

export function BaseAccount({ base, title, note }: { base: LiveBase; title: string; note: string }) {
  const kept = useSignal(formInAddress("transfer", base.signer.key));
  const sending = useSignal(kept.value !== undefined);
  function close() {
    [sending.value, kept.value] = [false, undefined];
    clearAddress();
  }
  const balance = base.balance.value;
  // One that is in doubt is never hidden, or she might send it twice. Nor is a setback, until she has dismissed it.
  const shown = base.recent.value.filter(
    (transfer, i) => i < transfersShown || transfer.state === "sending" || isNews(transfer),
  );
  function dismiss({ id }: Transfer) {
    base.transfers.dismiss(id);
    base.recent.value = base.transfers.list();
  }
  return (
    <section class="card stack tight">
      <div class="line">
        <h2>{title}</h2>
        <b class="number" data-tier="Base">
          {balance === undefined ? "–" : money(balance)}
        </b>
      </div>
      <p class="small muted">{note}</p>
      {shown.map((transfer) => (
        <Fragment key={transfer.id}>
          <TransferRow transfer={transfer} base={base} />
          {isNews(transfer) && base.recent.value.indexOf(transfer) >= transfersShown && (
            <div class="row remedies">
              <button onClick={() => dismiss(transfer)}>Dismiss</button>
            </div>
          )}
        </Fragment>
      ))}
      {Boolean(balance) && <button onClick={() => (sending.value = true)}>Send base money</button>}
      {sending.value && (
        <Dialog title="Send base money" close={close}>
          <Send base={base} kept={kept.value} />
        </Dialog>
      )}
    </section>
  );
}

function isNews({ state, setBack, dismissed }: Transfer): boolean {
  return state !== "sending" && Boolean(setBack) && !dismissed;
}

function isUnpaid({ state, closed, cancelled }: Transfer): boolean {
  return state === "sending" || ((state === "declined" || state === "reverted") && !closed && !cancelled);
}

const unlisted = {
  label: "No longer listed",
  tone: "warn",
  next: "It may or may not have been charged. Look at your base balance before you send another.",
};

function TransferRow({ transfer, base, isLost }: { transfer: Transfer; base: LiveBase; isLost?: boolean }) {
  const { label, tone, next } = isLost ? unlisted : statusOf(transfer, base.network);
  return (
    <div class="small">
      <p class="line">
        <span>
          {money(transfer.amount)} to {shortAddress(transfer.to)}
        </span>
        <span class={`badge ${tone}`}>{label}</span>
      </p>
      <p class="muted">{next}</p>
      {isHeld(transfer) && (
        <div class="row remedies">
          <button onClick={() => (base.transfers.vouch(transfer.id), base.poll.now())}>I have not: send it</button>
          <button onClick={() => (base.transfers.callOff(transfer.id), base.poll.now())}>Do not send it</button>
        </div>
      )}
      <code class="order muted">{formatOrder(transfer.order)}</code>
    </div>
  );
}

function statusOf(transfer: Transfer, { params }: Network) {
  const { state, failure, cancelled, setBack } = transfer;
  if (isHeld(transfer)) {
    const next =
      transfer.overtaken || transfer.paused
        ? "No block has it. Another payment to this payee may have taken its place, so it is sent only if you say that you have not paid this purchase."
        : "No block has it. It is sent once a node shows that you have not paid this bill from your balance.";
    return { label: "Waiting", tone: "warn", next };
  }
  const late = setBack ? "It went through late, so its payee may have missed it. " : "";
  switch (state) {
    case "sending":
      return {
        label: "Sending",
        tone: "warn",
        next: "No answer yet. It may have gone through, so don’t send another.",
      };
    case "sent": {
      const next = `${late}It is in a block, and final within ${wait(deepestReorg, params.blockMs)}.`;
      return { label: "Sent", tone: "info", next };
    }
    case "final":
      return { label: "Final", tone: "good", next: late };
    case "unknown": {
      const next =
        "Its order is closed, so nothing more was charged. It has been sent before, or is too old for your account. " +
        "Look at your base balance before you send another.";
      return { label: "Not sent again", tone: "warn", next };
    }
    case "reverted": {
      const next =
        `The base chain undid its block, and it has not been put back. ${reason(failure)} ` +
        (transfer.refusal ? "This page keeps trying for a little while. " : "This page no longer sends it. ") +
        "It can still be charged for up to a day, so pay again only with the same link or address, from here.";
      return { label: "Reverted", tone: "warn", next };
    }
    case "declined": {
      const advice = cancelled ? "" : repeatIsSafe;
      return { label: "Declined", tone: "bad", next: `${reason(failure)} No money has moved.${advice}` };
    }
  }
}

interface Payee {
  bill: Bill;
  fee: bigint;
  /** The order that a new purchase takes. */
  drawn: Order;
}

/** Asks whom to pay, and then how much, since the fee depends on the payee. */
function Send({ base, kept }: { base: LiveBase; kept?: Bill }) {
  const payee = useSignal<Payee | undefined>(undefined);
  const { fault, run } = useAction();
  async function choosePayee(bill: Bill) {
    if (bill.to === base.signer.key) throw new Mistake("That is this account’s own address.");
    const [fee, tip] = await Promise.all([base.transfers.feeTo(bill.to), base.network.tip()]);
    payee.value = { bill, fee, drawn: base.network.drawOrder(tip) };
  }
  useEffect(() => void (kept && run(() => choosePayee(kept))), []);
  if (payee.value) return <SendAmount base={base} {...payee.value} />;
  // An empty form in its place would lose the order.
  if (kept)
    return (
      <Form verb="Continue" act={() => choosePayee(kept)}>
        {fault}
      </Form>
    );
  return (
    <Form verb="Continue" act={(fields) => choosePayee(parseBill(textOf(fields, "to")))}>
      <p class="muted">It goes to their base account, and needs no operator.</p>
      <label class="stack tight">
        Their address or payment link
        <input name="to" autocomplete="off" autocapitalize="none" spellcheck={false} />
      </label>
    </Form>
  );
}

function SendAmount({ base, bill, fee, drawn }: Payee & { base: LiveBase }) {
  const text = useSignal(bill.amount ? decimal(bill.amount) : "");
  const sent = useSignal<Transfer | undefined>(undefined);
  const find = (id: string) => base.recent.value.find((transfer) => transfer.id === id);
  const isUnderWay = (id: string) => (find(id)?.state ?? "final") !== "final";
  const { to } = bill;
  const findSent = (order: Order) =>
    base.recent.value.find(
      (other) => other.order === order && other.to === to && !["declined", "unknown", "reverted"].includes(other.state),
    );
  const order = useOrder({
    network: base.network,
    from: base.signer.key,
    kind: "transfer",
    bill,
    findSent,
    isUnderWay,
  });
  // This form works in a browser that can store nothing. There its address is the only record, and a browser takes
  // seconds to save that. So the order is drawn, and not counted, and is in the address before she can press.
  useEffect(() => {
    const mayRepeat = base.transfers.list().some((other) => other.to === to && isUnpaid(other));
    const known = bill.order ?? (mayRepeat ? undefined : drawn);
    if (known !== undefined) putInAddress("transfer", base.signer.key, { ...bill, order: known });
  }, []);
  const cents = parseMoney(text.value);
  // A form that the page's address held can be ready before the balance is.
  const most = base.balance.value === undefined ? undefined : max(0n, base.balance.value - fee);
  async function send() {
    if (!cents) throw new Mistake("Enter an amount, such as 2.75.");
    if (most !== undefined && cents > most) throw new Mistake(`You can send at most ${money(most)}.`);
    try {
      sent.value = await order.send(cents, (intent) => base.transfers.send(to, cents, { ...intent, drawn }));
    } finally {
      base.recent.value = base.transfers.list(); // a stop tells her to look there
    }
    base.poll.now();
  }
  if (sent.value) return <TransferReceipt sent={sent.value} live={find(sent.value.id)} base={base} />;
  if (order.earlier) {
    const transfer = find(order.earlier.id);
    return (
      <Earlier earlier={order.earlier} inDoubt={transfer?.state === "sending"} goOn={order.goOn}>
        {transfer && <TransferRow transfer={transfer} base={base} />}
      </Earlier>
    );
  }
  return (
    <Form verb={cents ? `Send ${money(cents)}` : "Send"} act={send}>
      <div class="payee">
        <b>To this address</b>
        <code class="muted">{addressOf(bill.to)}</code>
      </div>
      <div class="stack tight">
        <label for="amount">Amount</label>
        <div class="amount">
          <input
            id="amount"
            inputMode="decimal"
            autocomplete="off"
            placeholder="0.00"
            value={text.value}
            onInput={(event) => (text.value = event.currentTarget.value)}
          />
        </div>
        <p class="small muted">{fee > 0n ? `The fee is ${money(fee)}, on top.` : "There is no fee."}</p>
      </div>
      {order.reverted}
      {order.vouch}
      {most !== undefined && (
        <button type="button" onClick={() => (text.value = decimal(most))}>
          All of it: {money(most)}
        </button>
      )}
    </Form>
  );
}

function TransferReceipt({ sent, live, base }: { sent: Transfer; live?: Transfer; base: LiveBase }) {
  const lastKnown = useRef(sent);
  lastKnown.current = live ?? lastKnown.current;
  const transfer = lastKnown.current;
  // Once it has left the list nothing more is heard of it, and only finality is sure to stay true.
  const isLost = !live && transfer.state !== "final";
  useAnswerShown(transfer.id, transfer.state);
  return (
    <>
      <div role="status">
        <TransferRow transfer={transfer} base={base} isLost={isLost} />
      </div>
      <Done />
    </>
  );
}
