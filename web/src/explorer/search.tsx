// Search by account, order or ID. What is sought is the fragment of the page's address, so every result has a link.

import { change, readBalances } from "@kestrel-transit/client/account";
import { finalStates } from "@kestrel-transit/client/activity";
import { codeOf, KestrelError, saysRecordsLost } from "@kestrel-transit/client/errors";
import { type Receipt, Stage } from "@kestrel-transit/client/gen/kestrel/v1/follower_pb";
import { addressOf, decodeAddress } from "@kestrel-transit/client/keys";
import { briefly, type Network } from "@kestrel-transit/client/network";
import { decodeOrder, formatBaseOrder, formatOrder } from "@kestrel-transit/client/orders";
import {
  checkReceipts,
  describeExecution,
  isProcessed,
  isWellFormed,
  type Outcome,
  weighFailure,
} from "@kestrel-transit/client/receipts";
import { type Signal, signal, useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useEffect } from "preact/hooks";
import { loadConnection, networkOf } from "../ui/connection";
import { textOf, useFocus } from "../ui/controls";
import { moment, money, short, shortAddress } from "../ui/format";
import { Icon } from "../ui/icons";
import { storage } from "../ui/storage";
import { repeat, slowPollMs } from "./live";
import { count, posters, Stat } from "./parts";
import { standing, waiting } from "./receipt";
import { settings } from "./settings";

const rowsAtOnce = 8;
const maxRows = 1000;
const kinds: Record<string, string> = { pay: "Payment", burn: "Withdrawal", exit: "Exit", deposit: "Deposit" };
const keys = new Map(Object.entries(settings.accounts));
const names = new Map([...keys].map(([name, key]) => [key, name]));

function readSought(): string {
  try {
    return decodeURIComponent(location.hash.slice(1));
  } catch {
    return location.hash.slice(1);
  }
}

const sought = signal(readSought());
addEventListener("hashchange", () => (sought.value = readSought()));

export function SearchBox() {
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    const text = textOf(new FormData(event.target as HTMLFormElement), "sought").trim();
    const link = new URLSearchParams(text.split("#")[1]);
    location.hash = encodeURIComponent(link.get("order") ?? link.get("pay") ?? text);
  };
  const hint = keys.size > 0 ? "Account, order, ID or name" : "Account, order or ID";
  return (
    <form role="search" onSubmit={submit}>
      <input
        type="search"
        name="sought"
        aria-label="Account, order or ID"
        placeholder={hint}
        autocapitalize="off"
        autocomplete="off"
        spellcheck={false}
      />
      <button>Search</button>
    </form>
  );
}

export function SearchResult() {
  return sought.value ? <Result key={sought.value} typed={sought.value} /> : null;
}

function Result({ typed }: { typed: string }) {
  const text = typed.toLowerCase();
  const rows = useSignal(rowsAtOnce);
  const content = useSignal<ComponentChildren>(<p class="muted">Looking…</p>);
  const card = useFocus<HTMLElement>();
  const key = keys.get(text) ?? decodeAddress(text);
  useEffect(() => {
    let shown = true;
    const refresh = async () => {
      content.value = await lookUp(key, text, rows).catch((error) => (
        <p class="notice warn">There is no answer just now ({codeOf(error)}). Still trying.</p>
      ));
    };
    void repeat(slowPollMs, refresh, () => shown);
    return () => (shown = false);
  }, [rows.value]);
  return (
    <section class="card result" aria-label="Search result" tabIndex={-1} ref={card}>
      <div class="heading">
        <div>
          <h2>{key ? `Account ${names.get(key) ?? ""}` : /^(ord|base)1/.test(text) ? "Order" : "Request"}</h2>
          <code class="muted">{key ? addressOf(key) : typed}</code>
        </div>
        <a class="button" href="#" aria-label="Close the result">
          <Icon name="close" />
        </a>
      </div>
      {content.value}
    </section>
  );
}

let opened: Network | undefined;

/** The rest of the explorer is its follower's word, but a search checks what it can with base nodes. */
async function lookUp(key: string | undefined, text: string, rows: Signal<number>): Promise<ComponentChildren> {
  if (!opened) {
    if (!storage.isOpen) await storage.open(); // for the base nodes that she has chosen
    const connection = await loadConnection();
    if (!connection) throw new KestrelError("unavailable", "the site does not say where base nodes are");
    opened = networkOf(connection);
  }
  if (key) return account(opened, key, rows);
  if (text.startsWith("base1")) {
    return (
      <p class="notice">That is an order of base money, and no node finds one. Search for its ID, or its payer.</p>
    );
  }
  return text.startsWith("ord1") ? order(opened, text) : request(opened, text);
}

async function account(network: Network, key: string, rows: Signal<number>): Promise<ComponentChildren> {
  const tip = await network.tip();
  const [{ confirmed, posted, final, followerFailure, arriving, base, open }, history] = await Promise.all([
    readBalances(network, key, tip),
    network.services.follower.getHistory({ key, limit: rows.value, withRefunds: true }, briefly).catch(() => undefined),
  ]);
  const outcomes = await checkReceipts(network, history?.receipts.slice(0, rows.value).filter(isWellFormed) ?? [], tip);
  const times = await network.timesOf(outcomes.map(({ batchHeight }) => batchHeight)).catch(() => undefined);
  return (
    <>
      <dl class="stats">
        <Stat label="Confirmed" note={confirmed === undefined ? "no answer" : "says the operator"}>
          {confirmed === undefined ? "–" : money(confirmed)}
        </Stat>
        <Stat label="Posted" note={followerFailure ? "no sound answer" : "says the follower"}>
          {posted === undefined ? "–" : money(posted)}
        </Stat>
        <Stat label="Final" note={followerFailure || final === 0n ? "says a base node" : "by a checked proof"}>
          {money(final)}
        </Stat>
        <Stat label="On the base chain" note="off the rollup">
          {money(base)}
        </Stat>
      </dl>
      {!open && <p class="notice">This account is not open on the rollup. Its first deposit opens it.</p>}
      {arriving > 0n && (
        <p class="notice info">{money(arriving)} is on its way, says the follower, and cannot be spent yet.</p>
      )}
      {outcomes.length > 0 && <History account={key} outcomes={outcomes} times={times} />}
      {history?.cursor && rows.value < maxRows && (
        <button onClick={() => (rows.value = Math.min(maxRows, 4 * rows.value))}>Show older</button>
      )}
      {outcomes.some(({ state }) => !finalStates.includes(state)) && (
        <p class="small muted">“Final” and “claimed” are checked with a base node. The rest is the follower’s word.</p>
      )}
    </>
  );
}

function History({ account, outcomes, times }: { account: string; outcomes: Outcome[]; times?: Map<bigint, number> }) {
  return (
    <table>
      <thead>
        <tr>
          <th>Latest</th>
          <th class="wide">With</th>
          <th>Status</th>
          <th class="amount">Amount</th>
        </tr>
      </thead>
      <tbody>
        {outcomes.map((receipt) => {
          const { word, tone } = standing(receipt);
          return (
            <tr>
              <td>
                <a href={`#${receipt.id}`}>
                  {receipt.refundOf || receipt.sale !== undefined ? "Refund" : kinds[receipt.kind]}
                </a>
                {times && <div class="small muted">{moment(times.get(receipt.batchHeight)!)}</div>}
              </td>
              <td class="wide">{link(receipt.from === account ? receipt.to : receipt.from)}</td>
              <td>
                <span class={`badge ${tone}`}>{word}</span>
              </td>
              <td class="amount number">{money(receipt.failure ? 0n : change(account, receipt))}</td>
            </tr>
          );
        })}
      </tbody>
    </table>
  );
}

const link = (key: string) => <a href={`#${addressOf(key)}`}>{names.get(key) ?? <code>{shortAddress(key)}</code>}</a>;

/** Each key can pay an order once. What is said to be final is checked, and the rest is the follower's word. */
async function order(network: Network, text: string): Promise<ComponentChildren> {
  const sought = decodeOrder(text);
  if (sought === undefined) return <p class="notice warn">That order has a typo. Check it, or copy it again.</p>;
  const tip = await network.tip();
  const questions = [{ order: formatOrder(sought) }];
  const { orders, incomplete } = await network.services.follower.getOrder({ questions }, briefly);
  const receipts = orders
    .flatMap(({ paid, covered, declined, queued }) => [paid ?? (covered ? undefined : declined), covered, ...queued])
    .filter((receipt) => receipt !== undefined)
    .filter(isWellFormed);
  const outcomes = await checkReceipts(network, receipts.filter(isProcessed), tip);
  return (
    <>
      {receipts.map((receipt) => (
        <Details key={receipt.id} receipt={receipt} outcome={outcomes.find(({ id }) => id === receipt.id)} isLinked />
      ))}
      {receipts.length === 0 && (
        <p class="notice">
          The follower has no payment of this order. One that is only confirmed shows once it is posted.
        </p>
      )}
      {incomplete && <p class="notice warn">The follower could not search everything, so there may be more.</p>}
    </>
  );
}

/** Asks the follower, the base chain and the operator in turn, until one has an answer that is not known to be false. */
async function request(network: Network, id: string): Promise<ComponentChildren> {
  if (id.startsWith("kes")) return <p class="notice warn">That address has a typo. Check it, or copy it again.</p>;
  if (!/^[0-9a-f]{64}$/.test(id)) {
    return (
      <p class="notice warn">
        That is neither an address, which starts with kes1, nor an order, which starts with ord1, nor an ID, which has
        64 hexadecimal digits.
      </p>
    );
  }
  const tip = await network.tip();
  const status = await network.services.follower.getStatus({ ids: [id] }, briefly).catch(() => undefined);
  const receipt = status?.receipts.find((said) => said.id === id && isWellFormed(said));
  const [outcome] = receipt && isProcessed(receipt) ? await checkReceipts(network, [receipt], tip) : [];
  const doubted = outcome?.state === "disputed" || outcome?.state === "unchecked";
  if (outcome && !doubted) return <Details outcome={await weighFailure(network, outcome)} receipt={receipt} />;

  const entry = await network.queueEntry(id);
  const fromQueue = entry && (await network.executedFromQueue([entry.index])).get(entry.index);
  if (typeof fromQueue === "object" && fromQueue.id === id)
    return <Details outcome={await weighFailure(network, describeExecution(fromQueue, tip))} />;
  if (receipt && receipt.stage !== Stage.UNSPECIFIED) return <Details outcome={outcome} receipt={receipt} />;
  if (entry) return <p class="notice info">It is in block {count(entry.height)} of the base chain.</p>;
  try {
    const { dropped, provisional, guaranteed } = await network.services.gateway.getConfirmation({ id }, briefly);
    const guarantee = guaranteed ? "It is guaranteed." : "It is not guaranteed.";
    if (!dropped) return <p class="notice info">The operator has confirmed it, and not posted it yet. {guarantee}</p>;
    const hope = provisional ? " A reorg could still bring it back." : "";
    return (
      <p class="notice bad">{`Dropped, says the operator: it was confirmed, but failed when it had to be run again (${dropped}).${hope}`}</p>
    );
  } catch (error) {
    const since = status?.prunedHeight ? ` after block ${count(status.prunedHeight)}, where its receipts begin` : "";
    const follower = status ? `The follower knows nothing of it${since}` : "The follower does not answer";
    const denial = status ? "nor does the operator" : "and the operator knows nothing of it";
    const doubt = saysRecordsLost(error)
      ? "and the operator has lately lost records, so it may have confirmed it"
      : "and the operator does not answer";
    return (
      <p class="notice">
        {follower}, {codeOf(error) === "not_found" ? denial : doubt}. That is their word: base nodes cannot look up a
        payment by its ID alone.
      </p>
    );
  }
}

/** Shows what has been checked in place of what the follower said, where there is both. It needs one of the two. */
function Details({ outcome, receipt, isLinked }: { outcome?: Outcome; receipt?: Receipt; isLinked?: boolean }) {
  const { word, tone, next } = outcome ? standing(outcome) : waiting(receipt!);
  const { id, kind, from, to, amount, covered, batchHeight } = outcome ?? receipt!;
  const format = kind === "deposit" && from !== to ? formatBaseOrder : formatOrder;
  const order = outcome?.order === undefined ? receipt?.order : format(outcome.order);
  const block = (height?: bigint) => height !== undefined && `block ${count(height)}`;
  const facts: [string, ComponentChildren][] = [
    [`${kinds[kind] ?? kind}${outcome?.failure ? " asked for" : ""}`, amount > 0n ? money(amount) : "everything"],
    ["From", from && link(from)],
    ["To", link(to)],
    ["Paid by", covered && "the operator’s float"],
    [
      "ID",
      isLinked && (
        <a href={`#${id}`}>
          <code>{short(id)}</code>
        </a>
      ),
    ],
    ["Order", order && <code>{order}</code>],
    ["Joined the queue in", block(receipt?.queueHeight)],
    ["Due by", block(receipt?.deadline)],
    ["Posted in", block(batchHeight)],
    ["Posted by", receipt && posters[receipt.poster]?.name],
    ["Claimed in", (outcome?.state === "claimed" || outcome?.state === "returned") && block(receipt?.claimHeight)],
  ];
  return (
    <>
      <p class="row">
        <span class={`badge ${tone}`}>{word}</span> {next}
      </p>
      <dl class="ledger">
        {facts.map(
          ([name, value]) =>
            value && (
              <div>
                <dt>{name}</dt>
                <dd class="number">{value}</dd>
              </div>
            ),
        )}
      </dl>
    </>
  );
}
