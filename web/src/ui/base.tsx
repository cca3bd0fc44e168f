// A key's money on the base chain, and sending it on. None of it needs the operator or a follower.

import {
  addressOf,
  deepestReorg,
  formatBaseOrder,
  type Network,
  type Order,
  type Signer,
} from "@kestrel-transit/client";
import { max } from "@kestrel-transit/client/bytes";
import type { Store } from "@kestrel-transit/client/store";
import { type Transfer, Transfers } from "@kestrel-transit/client/transfers";
import { signal, useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { clearAddress, formInAddress, putInAddress } from "./address";
import { Dialog, Done, Form, Mistake, textOf, useAction } from "./controls";
import { decimal, money, parseMoney, shortAddress, wait } from "./format";
import { type Bill, parseLink } from "./links";
import { Earlier, useAnswerShown, useOrder } from "./order";
import { Poll } from "./session";
import { statusOf } from "./words";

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
    this.transfers = new Transfers(network, signer, store);
    this.poll = new Poll(network, async () => {
      if (document.hidden) return;
      this.recent.value = this.transfers.list();
      try {
        this.balance.value = (await network.baseAccount(signer.key)).balance;
        await this.transfers.tend();
      } finally {
        this.recent.value = this.transfers.list();
      }
    });
    document.addEventListener("visibilitychange", () => this.poll.now());
  }
}

export function BaseAccount(props: { base: LiveBase; title: string; note: string; children?: ComponentChildren }) {
  const { base, title, note } = props;
  const kept = useSignal(formInAddress("transfer", base.signer.key));
  const sending = useSignal(kept.value !== undefined);
  function close() {
    [sending.value, kept.value] = [false, undefined];
    clearAddress();
  }
  const balance = base.balance.value;
  // One that did not go through is never hidden until she has dismissed it, or she might send it twice.
  const shown = base.recent.value.filter((transfer, i) => i < transfersShown || !isMined(transfer));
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
        <TransferRow key={transfer.id} transfer={transfer} base={base} dismissable />
      ))}
      {props.children}
      {Boolean(balance) && <button onClick={() => (sending.value = true)}>Send base money</button>}
      {sending.value && (
        <Dialog title="Send base money" close={close}>
          <Send base={base} kept={kept.value} />
        </Dialog>
      )}
    </section>
  );
}

function isMined({ state }: Transfer): boolean {
  return state === "sent" || state === "final";
}

function isInDoubt({ state }: Transfer): boolean {
  return state === "sending" || state === "reverted" || state === "unknown";
}

const unlisted = {
  label: "No longer listed",
  tone: "warn",
  next: "It may or may not have been charged. Look at your base balance before you send another.",
};

interface RowProps {
  transfer: Transfer;
  base: LiveBase;
  isLost?: boolean;
  dismissable?: boolean;
}

function TransferRow({ transfer, base, isLost, dismissable }: RowProps) {
  const { id, state, paused, over, failure } = transfer;
  const { label, tone, next } = isLost ? unlisted : statusOfTransfer(transfer, base.network);
  const { busy, fault, run } = useAction();
  async function remedy(act: () => unknown) {
    await act();
    base.recent.value = base.transfers.list();
    base.poll.now();
  }
  const offer = (label: string, act: () => unknown) => (
    <button aria-disabled={busy || undefined} onClick={() => run(() => remedy(act))}>
      {label}
    </button>
  );
  const isStuck = !isLost && !isMined(transfer) && (state !== "sending" || paused);
  const canRun = state !== "unknown" && (!over || failure === "expired");
  return (
    <div class="small">
      <p class="line">
        <span>
          {money(transfer.amount)} to {shortAddress(transfer.to)}
        </span>
        <span class={`badge ${tone}`}>{label}</span>
      </p>
      <p class="muted">{next}</p>
      <code class="order muted">{formatBaseOrder(transfer.order)}</code>
      {isStuck && (
        <div class="row remedies">
          {canRun && offer("Send again", () => base.transfers.sendAgain(id))}
          {dismissable && offer("Dismiss", () => base.transfers.dismiss(id))}
          {fault}
        </div>
      )}
    </div>
  );
}

function statusOfTransfer({ state, ...transfer }: Transfer, { params }: Network) {
  if (state === "sent") {
    const next = `It is in a block, and final within ${wait(deepestReorg, params.blockMs)}.`;
    return { label: "Sent", tone: "info", next };
  }
  if (state !== "unknown") return statusOf({ ...transfer, state }, params);
  const next =
    "Its order is closed, so nothing more was charged. It has been sent before, or is too old for your account. " +
    "Look at your base balance before you send another.";
  return { label: "Not sent again", tone: "warn", next };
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
  async function read(link: Bill) {
    if (link.order === undefined) return choosePayee(link);
    throw new Mistake(
      "That is a bill, and base money cannot pay one. Pay it from your balance: with no operator, choose “Send without the operator”.",
    );
  }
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
    <Form verb="Continue" act={(fields) => read(parseLink(textOf(fields, "to")))}>
      <p class="muted">
        It goes to their base account, and needs no operator. It pays no bill, and a till does not show it.
      </p>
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
      (other) => other.order === order && other.to === to && (isMined(other) || other.state === "sending"),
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
    const mayRepeat = base.transfers.list().some((other) => other.to === to && isInDoubt(other));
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
      sent.value = await order.send(cents, (intent) =>
        base.transfers.send(to, cents, { ...intent, drawn, isBaseOrder: true }),
      );
    } finally {
      base.recent.value = base.transfers.list(); // a stop tells her to look there
    }
    base.poll.now();
  }
  if (sent.value)
    return (
      <TransferReceipt
        sent={sent.value}
        live={base.recent.value.find((other) => other.order === sent.value!.order)}
        base={base}
      />
    );
  if (order.earlier) {
    const transfer = find(order.earlier.id);
    return (
      <Earlier earlier={order.earlier} inDoubt={transfer?.state === "sending" && !transfer.paused} goOn={order.goOn}>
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
