// The list of what an account has sent and received.

import { useRef } from "preact/hooks";
import { type Activity, finalityDepth, type Key } from "../client";
import { change } from "../client/account";
import { useAction } from "./controls";
import { money } from "./format";
import { Icon, type IconName } from "./icons";
import { nameOf } from "./links";
import type { LiveAccount } from "./live";
import { sendNoted } from "./order";
import { statusOf } from "./words";

const dismissable: Activity["state"][] = [
  "unsent",
  "reverted",
  "declined",
  "dropped",
  "failed",
  "unknown",
  "unchecked",
];
const day = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric" });
const clock = new Intl.DateTimeFormat(undefined, { hour: "numeric", minute: "2-digit" });

export function titleOf({ kind, from, to }: Activity, key: Key): [title: string, icon: IconName] {
  if (kind === "deposit") return ["Top-up", "plus"];
  if (kind === "burn") return ["Withdrawal", "down"];
  if (kind === "exit") return ["Exit", "exit"];
  return from === key ? [`To ${nameOf(to)}`, "send"] : [`From ${nameOf(from)}`, "receive"];
}

export function ActivityCard({ account, title, empty }: { account: LiveAccount; title: string; empty: string }) {
  const items = account.activity.value ?? [];
  const whyEmpty = account.historyFailed.value ? "This account’s history cannot be read just now." : empty;
  return (
    <section class="card activity" aria-labelledby="activity">
      <h2 id="activity">{title}</h2>
      {items.length > 0 ? (
        <ul>
          {items.map((item) => (
            <Row key={item.id} item={item} account={account} />
          ))}
        </ul>
      ) : (
        <p class="muted">{account.activity.value ? whyEmpty : "Loading…"}</p>
      )}
      {account.hasMore.value && <button onClick={() => account.showMore()}>Show older</button>}
      <Announcer account={account} />
    </section>
  );
}

function Row({ item, account }: { item: Activity; account: LiveAccount }) {
  const [title, icon] = titleOf(item, account.key);
  const { label, tone, next, count } = statusOf(item, account.network.params);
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
          <b class={`number ${tone === "bad" ? "void" : ""}`}>{(moved > 0n ? "+" : "") + money(moved)}</b>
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
        <Remedies item={item} account={account} dismissable />
      </div>
    </li>
  );
}

/** What a person can do about a request that is stuck. Each sends the same bytes, so none can pay twice. */
export function Remedies(props: { item: Activity; account: LiveAccount; dismissable?: boolean }) {
  const { id, kind, state } = props.item;
  const { network, wallet, poll } = props.account;
  const row = useRef<HTMLDivElement>(null);
  const { busy, fault, run } = useAction();
  const offer = (label: string, states: Activity["state"][], act: () => unknown) =>
    states.includes(state) && (
      <button aria-disabled={busy || undefined} onClick={() => run(async () => (await act(), poll.now()))}>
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
  const sendAgain = (forced: boolean) => {
    wallet.checkRivals(id, forced); // before anything says that it is being sent
    return sendNoted(network.params.chain, props.item, () => sendAndShow(forced), isInSight);
  };
  const isInOutbox = props.item.forced !== undefined;
  const forceable: Activity["state"][] = isInOutbox ? ["unsent", "sending", "disputed"] : [];
  return (
    <div class="row remedies" ref={row}>
      {offer("Send again", ["unsent", "reverted"], () => sendAgain(false))}
      {kind !== "deposit" && offer("Send without the operator", forceable, () => sendAgain(true))}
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
