// The list of what an account has sent and received.

import { type Activity, finalityDepth, formatOrder, type Key } from "@kestrel-transit/client";
import { change } from "@kestrel-transit/client/account";
import { setbacks } from "@kestrel-transit/client/activity";
import { useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import { useAction } from "./controls";
import { money } from "./format";
import { Icon, type IconName } from "./icons";
import { nameOf } from "./links";
import type { LiveAccount } from "./live";
import { sendNoted } from "./order";
import { isShowable, TicketCode } from "./ticket";
import { awaitsHerWord, statusOf } from "./words";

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
  "exited",
];
const forceable: Activity["state"][] = ["unsent", "sending", "disputed", "unknown"];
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
  const unreadable = "This account’s history cannot be read just now.";
  const whyEmpty = account.historyFailed.value ? unreadable : empty;
  return (
    <>
      {items.length > 0 && account.historyFailed.value && <p class="small muted">{unreadable} Rows may be missing.</p>}
      {items.length > 0 ? (
        <ul>
          {items.map((item) => (
            <Row key={item.id} item={item} account={account} more={more?.(item)} />
          ))}
        </ul>
      ) : (
        <p class="muted">{account.activity.value ? whyEmpty : "Loading…"}</p>
      )}
      {account.hasMore.value && <button onClick={() => account.showMore()}>Show older</button>}
    </>
  );
}

function Row({ item, account, more }: { item: Activity; account: LiveAccount; more: ComponentChildren }) {
  const [title, icon] = titleOf(item, account.key);
  const status = statusOf(item, account.network.params);
  // A count from an earlier visit has long since run out.
  const isUnheard = account.historyFailed.value && item.state === "posted" && !account.wallet?.isUnderWay(item.id);
  const isOld = status.count !== undefined && (account.tip.value === undefined || isUnheard);
  const { label, tone, next, count } = isOld ? { ...status, next: "", count: undefined } : status;
  const showing = useSignal(false);
  const moved = change(account.key, item);
  const today = new Date(item.timeMs).toDateString() === new Date().toDateString();
  return (
    <li data-id={item.id}>
      <span class="disc">
        <Icon name={icon} />
      </span>
      <div class="stack tight">
        <div class="line">
          <h3>{title}</h3>
          <b class={`number ${tone === "bad" || item.state === "repeat" ? "void" : ""}`}>
            {(moved > 0n ? "+" : "") + money(moved || item.amount)}
          </b>
        </div>
        <div class="line small muted">
          <span class="row">
            <span class={`badge ${tone}`}>{label}</span>
            {count !== undefined && <span class="number">{`${count} of ${finalityDepth}`}</span>}
          </span>
          <a href={`explorer.html#${item.id}`} title="See it in the explorer">
            {today ? clock.format(item.timeMs) : day.format(item.timeMs)}
          </a>
        </div>
        {count !== undefined && <progress max={Number(finalityDepth)} value={Number(count)} aria-hidden="true" />}
        {next && <p class="small muted">{next}</p>}
        {item.order !== undefined && <code class="order muted">{formatOrder(item.order)}</code>}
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
export function Remedies(props: RemediesProps) {
  const { id, kind, state, ticket, over, overtaken } = props.item;
  const { network, wallet, poll } = props.account;
  const row = useRef<HTMLDivElement>(null);
  const isOwed = useSignal(false);
  const { busy, fault, run } = useAction();
  async function remedy(act: () => unknown) {
    await act();
    isOwed.value = false; // her word covers no later payment
    poll.now();
  }
  const offer = (label: string, states: Activity["state"][], act: () => unknown) =>
    states.includes(state) && (
      <button aria-disabled={busy || undefined} onClick={() => run(() => remedy(act))}>
        {label}
      </button>
    );
  if (!wallet) return null;
  /** An open dialog covers all that is outside it. */
  const isInSight = () => (document.querySelector("dialog[open]") ?? document).contains(row.current);
  const sendAndShow = async (forced: boolean) => {
    props.account.show({ ...props.item, state: "sending", failure: undefined });
    const answer = await wallet.sendAgain(id, forced);
    props.account.show(answer);
    return answer;
  };
  const sendAgain = (forced: boolean) =>
    sendNoted(network.params.chain, props.item, (note) => (note(id), sendAndShow(forced)), isInSight);
  async function tryAgain() {
    const next = await sendNoted(
      network.params.chain,
      props.item,
      (willSend) => wallet!.tryAgain(id, { willSend }),
      isInSight,
    );
    props.account.show(next, id);
    props.retried?.(next);
  }
  const isInOutbox = props.item.forced !== undefined;
  const canRun = isInOutbox && !over && !ticket;
  const mayBeReplaced = canRun && overtaken && [...setbacks, ...forceable].includes(state);
  const isAsked = awaitsHerWord(props.item);
  const isOpen = canRun && (!mayBeReplaced || isOwed.value);
  return (
    <div class="row remedies" ref={row}>
      {props.children}
      {mayBeReplaced && (
        <label class="notice consent">
          <input
            type="checkbox"
            checked={isOwed.value}
            onChange={(event) => (isOwed.value = event.currentTarget.checked)}
          />
          I have begun another payment to this payee since, and still owe this one too.
        </label>
      )}
      {isOpen &&
        offer("Send again", props.item.paused || isAsked ? ["sending"] : ["unsent", "reverted"], () =>
          sendAgain(false),
        )}
      {isOpen && isAsked && offer("I have paid another way", ["sending"], () => wallet.pause(id))}
      {isOpen && offer("Try again", ["declined", "dropped", "failed"], tryAgain)}
      {isOpen && kind !== "deposit" && offer("Send without the operator", forceable, () => sendAgain(true))}
      {props.dismissable && isInOutbox && offer("Dismiss", dismissable, () => wallet.forget(id))}
      {fault}
    </div>
  );
}

/** Tells a screen reader of the newest change of state, and spares it the counting. */
function Announcer({ account }: { account: LiveAccount }) {
  const last = useRef({ states: new Map<string, string>(), text: "" }).current;
  const items = account.activity.value ?? [];
  const news = last.states.size > 0 && items.find((item) => last.states.get(item.id) !== item.state);
  last.states = new Map(items.map((item) => [item.id, item.state]));
  if (news) {
    const { label } = statusOf(news, account.network.params);
    last.text = `${titleOf(news, account.key)[0]}, ${money(news.amount)}: ${label}`;
  }
  return (
    <p class="unseen" role="status">
      {last.text}
    </p>
  );
}
