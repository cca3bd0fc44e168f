// The list of what an account has sent and received.

import { type Activity, finalityDepth, formatOrder, type Intent, type Key } from "@kestrel-transit/client";
import { change } from "@kestrel-transit/client/account";
import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import { useAction } from "./controls";
import { showsDetails } from "./details";
import { money } from "./format";
import { Icon, type IconName } from "./icons";
import { nameOf } from "./links";
import { isInOutbox, type LiveAccount } from "./live";
import { sendNoted } from "./order";
import { isShowable, TicketCode } from "./ticket";
import { isHeldUp } from "./words";

const dismissable: Activity["state"][] = [
  "unsent",
  "reverted",
  "declined",
  "dropped",
  "failed",
  "unknown",
  "unchecked",
  "repeat",
  "ticket",
  "covered",
];
const forceable: Activity["state"][] = ["unsent", "sending", "reverted", "unknown"];
const unreadable = "This account’s history cannot be read just now.";
const day = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric" });
const clock = new Intl.DateTimeFormat(undefined, { hour: "numeric", minute: "2-digit" });

export function titleOf({ kind, from, to, order }: Activity, key: Key): [title: string, icon: IconName] {
  if (kind === "deposit") return ["Top-up", "plus"];
  if (kind === "burn") return ["Withdrawal", "down"];
  if (kind === "exit") return ["Exit", "exit"];
  if (from === to) return ["To yourself", "send"];
  return from === key ? [`To ${nameOf(to, order)}`, "send"] : [`From ${nameOf(from)}`, "receive"];
}

interface ListProps {
  account: LiveAccount;
  empty: string;
  /** What else to show in a row. */
  more?: (item: Activity) => ComponentChildren;
}

export function ActivityCard({ account, title, empty, more }: ListProps & { title: string }) {
  return (
    <section class="card activity" aria-labelledby="activity">
      <h2 id="activity">{title}</h2>
      <ActivityList account={account} empty={empty} more={more} />
      <Announcer account={account} />
    </section>
  );
}

export function ActivityList({ account, empty, more }: ListProps) {
  const items = account.activity.value ?? [];
  const whyEmpty = account.historyFailed.value ? unreadable : empty;
  return (
    <>
      {items.length > 0 && <Unreadable account={account} />}
      {items.length > 0 ? (
        <ul>
          {items.map((item) => (
            <Row key={rowKey(item)} item={item} account={account} more={more?.(item)} />
          ))}
        </ul>
      ) : (
        <p class="muted">{account.activity.value ? whyEmpty : "Loading…"}</p>
      )}
      {account.hasMore.value && <button onClick={() => account.showMore()}>Show older</button>}
    </>
  );
}

export function Unreadable({ account }: { account: LiveAccount }) {
  return account.historyFailed.value ? <p class="small muted">{unreadable} Rows may be missing.</p> : null;
}

/** A purchase keeps its row from try to try, or the buttons that she pressed would be gone when their answer came. */
export function rowKey(item: Activity): string {
  return isInOutbox(item) ? `${item.kind} ${item.to} ${item.order}` : item.id;
}

export function Row({ item, account, more }: { item: Activity; account: LiveAccount; more: ComponentChildren }) {
  const [title, icon] = titleOf(item, account.key);
  const status = account.statusOf(item.covered && item.from === account.key ? { ...item, state: "covered" } : item);
  // A count from an earlier visit has long since run out.
  const isUnheard = account.historyFailed.value && item.state === "posted" && !isInOutbox(item);
  const isOld = status.count !== undefined && (account.tip.value === undefined || isUnheard);
  const { label, tone, next, count } = isOld ? { ...status, next: "", count: undefined } : status;
  const showing = useSignal(false);
  const moved = change(account.key, item);
  const today = new Date(item.timeMs).toDateString() === new Date().toDateString();
  const time = today ? clock.format(item.timeMs) : day.format(item.timeMs);
  return (
    <li data-id={item.id}>
      <span class="disc">
        <Icon name={icon} />
      </span>
      <div class="stack tight">
        <div class="line">
          <h3>{title}</h3>
          <b
            class={`number ${tone === "bad" || item.state === "repeat" || item.state === "covered" || (item.covered && item.from === account.key) ? "void" : ""}`}
          >
            {(moved > 0n ? "+" : "") + money(moved || item.amount)}
          </b>
        </div>
        <div class="line small muted">
          <span class="row">
            <span class={`badge ${tone}`}>{label}</span>
            {count !== undefined && showsDetails.value && <span class="number">{`${count} of ${finalityDepth}`}</span>}
          </span>
          {showsDetails.value ? (
            <a href={`explorer.html#${item.id}`} title="See it in the explorer">
              {time}
            </a>
          ) : (
            <span class="number">{time}</span>
          )}
        </div>
        {count !== undefined && <progress max={Number(finalityDepth)} value={Number(count)} aria-hidden="true" />}
        {next && <p class="small muted">{next}</p>}
        {item.order !== undefined && showsDetails.value && <code class="order muted">{formatOrder(item.order)}</code>}
        {more}
        {showing.value && <TicketCode account={account} item={item} />}
        <Remedies item={item} account={account} dismissable>
          {isShowable(item) && (
            <button onClick={() => (showing.value = !showing.value)}>
              {showing.value ? "Hide ticket" : "Show ticket"}
            </button>
          )}
        </Remedies>
      </div>
    </li>
  );
}

interface RemediesProps {
  item: Activity;
  account: LiveAccount;
  dismissable?: boolean;
  /** Is given the try that takes the request's place. */
  retried?: (next: Activity) => void;
  children?: ComponentChildren;
}

/** What a person can do about a request that is stuck. Each keeps its order, so none can pay twice. */
export function Remedies({ item, account, dismissable: mayDismiss, retried, children }: RemediesProps) {
  const { id, kind, state, ticket, over, forced, paused, failure } = item;
  const { network, wallet, poll } = account;
  const row = useRef<HTMLDivElement>(null);
  const { busy, fault, run } = useAction();
  if (!wallet) return null;
  const offer = (label: string, act: () => unknown) => (
    <button aria-disabled={busy || undefined} onClick={() => run(() => Promise.resolve(act()).then(() => poll.now()))}>
      {label}
    </button>
  );
  /** An open dialog covers all that is outside it. */
  const isInSight = () => (document.querySelector("dialog[open]") ?? document).contains(row.current);
  async function press(send: (intent: Intent) => Promise<Activity>) {
    const sendAndShow = (willSend: Intent["willSend"]) =>
      send({
        willSend(id, order) {
          willSend?.(id, order);
          account.show({ ...item, id, state: "sending", failure: undefined, paused: false });
        },
      });
    const next = await sendNoted(network.params.chain, item, sendAndShow, isInSight).catch((error) => {
      account.show(item);
      throw error;
    });
    account.show(next);
    retried?.(next);
  }
  const canRun = isInOutbox(item) && !ticket && (!over || failure === "expired");
  const isUnanswered = state === "sending" && paused;
  const canForce =
    kind !== "deposit" &&
    !forced &&
    (forceable.includes(state) || failure === "wrong_kind" || isHeldUp(item, account.isOperatorAway));
  return (
    <div class="row remedies" ref={row}>
      {children}
      {canRun &&
        (isUnanswered || state === "unsent" || state === "reverted") &&
        offer("Send again", () => press((intent) => wallet.sendAgain(id, false, intent)))}
      {canRun &&
        ["declined", "dropped", "failed"].includes(state) &&
        offer("Try again", () => press((intent) => wallet.tryAgain(id, intent)))}
      {canRun &&
        canForce &&
        offer("Send without the operator", () => press((intent) => wallet.sendAgain(id, true, intent)))}
      {mayDismiss &&
        isInOutbox(item) &&
        (isUnanswered || dismissable.includes(state)) &&
        offer("Dismiss", () => wallet.forget(id))}
      {fault}
    </div>
  );
}

/** Tells a screen reader of the newest change of state, and spares it the counting. */
export function Announcer({ account, leavesOut }: { account: LiveAccount; leavesOut?: (item: Activity) => boolean }) {
  const last = useRef({ states: new Map<string, string>(), text: "" }).current;
  const items = account.activity.value ?? [];
  const news =
    last.states.size > 0 && items.find((item) => last.states.get(item.id) !== item.state && !leavesOut?.(item));
  last.states = new Map(items.map((item) => [item.id, item.state]));
  if (news) {
    const { label } = account.statusOf(news);
    last.text = `${titleOf(news, account.key)[0]}, ${money(news.amount)}: ${label}`;
  }
  return (
    <p class="unseen" role="status">
      {last.text}
    </p>
  );
}
