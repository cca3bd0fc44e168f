// The form that names an amount and sends it, and the receipt that takes its place.

import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { type Activity, finalityDepth, type Wallet } from "../client";
import { Remedies, titleOf } from "./activity";
import { Form, Mistake, useFocus } from "./controls";
import { decimal, money, parseMoney, wait } from "./format";
import { Icon } from "./icons";
import type { LiveAccount } from "./live";
import { statusOf } from "./words";

interface SendProps {
  account: LiveAccount;
  verb: string;
  /** How much there is to send, and where. */
  available?: bigint;
  source: string;
  /** What it costs on top of the amount, from the same source. */
  fee?: bigint;
  amount?: bigint;
  send: (wallet: Wallet, amount: bigint) => Promise<Activity>;
  before?: ComponentChildren;
  children?: ComponentChildren;
}

export function SendForm(props: SendProps) {
  const { account, verb, available, source, fee = 0n, amount, send, before, children } = props;
  const sent = useSignal<Activity | undefined>(undefined);
  const text = useSignal(amount ? decimal(amount) : "");
  const field = useFocus<HTMLInputElement>(!amount);
  const cents = parseMoney(text.value);
  async function act() {
    if (!cents) throw new Mistake("Enter an amount, such as 2.75.");
    if (available !== undefined && cents + fee > available) {
      const total = fee > 0n ? `With the fee that comes to ${money(cents + fee)}. ` : "";
      throw new Mistake(`${total}You have only ${money(available)} ${source}.`);
    }
    sent.value = await send(account.wallet!, cents);
    account.poll.now();
  }
  if (sent.value) return <Receipt account={account} sent={sent.value} />;
  return (
    <Form verb={cents ? `${verb} ${money(cents)}` : verb} act={act}>
      {before}
      <div class="stack tight">
        <label for="amount">Amount</label>
        <div class="amount">
          <input
            id="amount"
            ref={field}
            inputMode="decimal"
            autocomplete="off"
            placeholder="0.00"
            aria-describedby="available"
            value={text.value}
            onInput={(event) => (text.value = event.currentTarget.value)}
          />
        </div>
        <p id="available" class="small muted">
          {available !== undefined && `You have ${money(available)} ${source}.`}
          {fee > 0n && cents ? ` With the fee, this takes ${money(cents + fee)} of it.` : ""}
        </p>
      </div>
      {children}
    </Form>
  );
}

function Receipt({ account, sent }: { account: LiveAccount; sent: Activity }) {
  const live = account.activity.value?.find(({ id }) => id === sent.id);
  // The list may have been read while the first answer was still on its way.
  const item = live && (live.state !== "sending" || sent.state === "unsent") ? live : sent;
  const { label, tone, next } = statusOf(item, account.network.params);
  const [title, icon] = titleOf(item, account.key);
  return (
    <>
      <div class="receipt stack tight" tabIndex={-1} ref={useFocus<HTMLDivElement>()}>
        <span class={`disc ${tone === "info" ? "good" : tone}`}>
          <Icon name={tone === "bad" ? "close" : tone === "warn" ? icon : "check"} />
        </span>
        <p class="figure">{money(item.amount)}</p>
        <p role="status">
          {title} · <b>{label}</b>
        </p>
        <p class="small muted">{next}</p>
        <Remedies item={item} account={account} />
      </div>
      <form method="dialog" class="stack">
        <button class="large">Done</button>
      </form>
    </>
  );
}

export function WithdrawForm({ account, verb, amount }: { account: LiveAccount; verb: string; amount?: bigint }) {
  return (
    <SendForm
      {...{ account, verb, amount }}
      available={account.spendable}
      source="to withdraw"
      send={(wallet, cents) => wallet.withdraw(cents)}
    >
      <p class="notice">
        It leaves your balance now, and is final in about {wait(finalityDepth, account.network.params.blockMs)}. This
        page then pays it to your base account, the next time that it is open. There is no fee.
      </p>
    </SendForm>
  );
}
