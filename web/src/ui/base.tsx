// A key's money on the base chain, and sending it on. None of it needs the operator or a follower.

import { signal, useSignal } from "@preact/signals";
import { Fragment } from "preact";
import { useRef } from "preact/hooks";
import { addressOf, deepestReorg, type Network, type Signer } from "../client";
import { max } from "../client/bytes";
import type { Store } from "../client/store";
import { type Transfer, Transfers } from "../client/transfers";
import { Dialog, Form, Mistake } from "./controls";
import { decimal, money, parseMoney, shortAddress, wait } from "./format";
import { type Bill, parseBill } from "./links";
import { Earlier, noteLost, useAnswerShown, useOrder } from "./order";
import { Poll } from "./session";
import { adviceAfter, reason } from "./words";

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
      this.balance.value = (await network.baseAccount(signer.key)).balance;
      await this.transfers.tend();
      this.recent.value = this.transfers.list();
    });
    document.addEventListener("visibilitychange", () => this.poll.now());
  }
}

export function BaseAccount({ base, title, note }: { base: LiveBase; title: string; note: string }) {
  const sending = useSignal(false);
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
        <Dialog title="Send base money" close={() => (sending.value = false)}>
          <Send base={base} />
        </Dialog>
      )}
    </section>
  );
}

/** An earlier build did not mark those that it stored as declined. */
function isNews({ state, setBack, dismissed }: Transfer): boolean {
  return state !== "sending" && (setBack || state === "declined") && !dismissed;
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
    </div>
  );
}

function statusOf({ state, failure, cancelled, setBack }: Transfer, { params }: Network) {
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
    case "declined": {
      const advice = cancelled ? "" : adviceAfter(failure, params.blockMs);
      return { label: "Declined", tone: "bad", next: `${reason(failure)} No money has moved.${advice}` };
    }
  }
}

/** Asks whom to pay, and then how much, since the fee depends on the payee. */
function Send({ base }: { base: LiveBase }) {
  const payee = useSignal<{ bill: Bill; fee: bigint } | undefined>(undefined);
  async function choosePayee(fields: FormData) {
    const bill = parseBill(`${fields.get("to")}`);
    if (bill.to === base.signer.key) throw new Mistake("That is this account’s own address.");
    const { to, amount } = bill;
    const lost = amount ? await base.transfers.findLost(to, amount) : undefined;
    if (amount && lost) {
      noteLost(lost, { chain: base.network.params.chain, from: base.signer.key, kind: "transfer", to, amount });
      base.recent.value = base.transfers.list();
    }
    payee.value = { bill, fee: await base.transfers.feeTo(bill.to) };
  }
  if (payee.value) return <SendAmount base={base} {...payee.value} />;
  return (
    <Form verb="Continue" act={choosePayee}>
      <p class="muted">It goes to their base account, and needs no operator.</p>
      <label class="stack tight">
        Their address or payment link
        <input name="to" autocomplete="off" autocapitalize="none" spellcheck={false} />
      </label>
    </Form>
  );
}

function SendAmount({ base, bill, fee }: { base: LiveBase; bill: Bill; fee: bigint }) {
  const text = useSignal(bill.amount ? decimal(bill.amount) : "");
  const sent = useSignal<Transfer | undefined>(undefined);
  const find = (id: string) => base.recent.value.find((transfer) => transfer.id === id);
  const isUnderWay = (id: string) => (find(id)?.state ?? "final") !== "final";
  const { to, amount } = bill;
  const order = useOrder({ network: base.network, from: base.signer.key, kind: "transfer", to, amount, isUnderWay });
  const cents = parseMoney(text.value);
  const most = max(0n, (base.balance.value ?? 0n) - fee);
  async function send() {
    if (!cents) throw new Mistake("Enter an amount, such as 2.75.");
    if (cents > most) throw new Mistake(`You can send at most ${money(most)}.`);
    try {
      sent.value = await order.send(cents, (sender) => base.transfers.send(to, cents, sender));
    } finally {
      base.recent.value = base.transfers.list(); // a stop tells her to look there
    }
    base.poll.now();
  }
  if (sent.value) return <TransferReceipt sent={sent.value} live={find(sent.value.id)} base={base} />;
  if (order.earlier) {
    const transfer = find(order.earlier.id);
    return (
      <Earlier note={order.earlier} inDoubt={transfer?.state === "sending"} goOn={order.goOn}>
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
      <button type="button" onClick={() => (text.value = decimal(most))}>
        All of it: {money(most)}
      </button>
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
    <form method="dialog" class="stack">
      <div role="status">
        <TransferRow transfer={transfer} base={base} isLost={isLost} />
      </div>
      <button class="large">Done</button>
    </form>
  );
}
