// Search by account or ID. What is sought is the fragment of the page's address, so every result has a link.

import { signal, useSignal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { useEffect } from "preact/hooks";
import { change, readBalances } from "../client/account";
import { codeOf, unless } from "../client/errors";
import { type Receipt, Stage } from "../client/gen/kestrel/v1/follower_pb";
import { addressOf, decodeAddress } from "../client/keys";
import { briefly, Network } from "../client/network";
import { useFocus } from "../ui/controls";
import { money, shortAddress } from "../ui/format";
import { Icon } from "../ui/icons";
import { services } from "../ui/page";
import { repeat, slowPollMs } from "./live";
import { count, posters, Stat } from "./parts";
import { standing } from "./receipt";
import { settings } from "./settings";

const shownHistory = 8;
const kinds: Record<string, string> = { pay: "Payment", burn: "Withdrawal", exit: "Exit", deposit: "Deposit" };
const keys = new Map(Object.entries(settings.accounts));
const names = new Map([...keys].map(([name, key]) => [key, name]));

const sought = signal(location.hash.slice(1));
addEventListener("hashchange", () => (sought.value = location.hash.slice(1)));

export function SearchBox() {
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    location.hash = String(new FormData(event.target as HTMLFormElement).get("sought")).trim();
  };
  const hint = keys.size > 0 ? "Account, ID or name" : "Account or ID";
  return (
    <form role="search" onSubmit={submit}>
      <input
        type="search"
        name="sought"
        aria-label="Account or ID"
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
  return sought.value ? <Result key={sought.value} text={sought.value.toLowerCase()} /> : null;
}

function Result({ text }: { text: string }) {
  const content = useSignal<ComponentChildren>(<p class="muted">Looking…</p>);
  const card = useFocus<HTMLElement>();
  const key = keys.get(text) ?? decodeAddress(text);
  useEffect(() => {
    let shown = true;
    const refresh = async () => {
      content.value = await (key ? account(key) : request(text)).catch((error) => (
        <p class="notice warn">There is no answer just now ({codeOf(error)}). Still trying.</p>
      ));
    };
    void repeat(slowPollMs, refresh, () => shown);
    return () => (shown = false);
  }, []);
  return (
    <section class="card result" aria-label="Search result" tabIndex={-1} ref={card}>
      <div class="heading">
        <div>
          <h2>{key ? `Account ${names.get(key) ?? ""}` : "Request"}</h2>
          <code class="muted">{key ? addressOf(key) : text}</code>
        </div>
        <a class="button" href="#" aria-label="Close the result">
          <Icon name="close" />
        </a>
      </div>
      {content.value}
    </section>
  );
}

async function account(key: string): Promise<ComponentChildren> {
  const network = await Network.open(services);
  const [{ confirmed, posted, final, base, open }, { observedDeposits }, history] = await Promise.all([
    network.tip().then((tip) => readBalances(network, key, tip)),
    services.follower.getAccount({ key }),
    unless("unknown_account", services.follower.getHistory({ key, limit: shownHistory })),
  ]);
  return (
    <>
      <dl class="stats">
        <Stat label="Confirmed" note={confirmed === undefined ? "no answer" : "says the operator"}>
          {confirmed === undefined ? "–" : money(confirmed)}
        </Stat>
        <Stat label="Posted" note="in batches">
          {money(posted)}
        </Stat>
        <Stat label="Final" note={final > 0n ? "by a checked proof" : "says the follower"}>
          {money(final)}
        </Stat>
        <Stat label="On the base chain" note="off the rollup">
          {money(base)}
        </Stat>
      </dl>
      {!open && <p class="notice">This account is not open on the rollup. Its first deposit opens it.</p>}
      {observedDeposits > 0n && (
        <p class="notice info">{money(observedDeposits)} is on its way, and cannot be spent yet.</p>
      )}
      {!!history?.receipts.length && <History account={key} receipts={history.receipts} />}
    </>
  );
}

function History({ account, receipts }: { account: string; receipts: Receipt[] }) {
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
        {receipts.map((receipt) => {
          const { word, tone } = standing(receipt);
          return (
            <tr key={receipt.position}>
              <td>
                <a href={`#${receipt.id}`}>{kinds[receipt.kind]}</a>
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

/** Asks the follower, then the base chain, then the operator, since each knows of things that the others do not. */
async function request(id: string): Promise<ComponentChildren> {
  if (id.startsWith("kes")) return <p class="notice warn">That address has a typo. Check it, or copy it again.</p>;
  if (!/^[0-9a-f]{64}$/.test(id)) {
    return (
      <p class="notice warn">
        That is neither an address, which starts with kes1, nor an ID, which has 64 hexadecimal digits.
      </p>
    );
  }
  const [receipt] = (await services.follower.getStatus({ ids: [id] })).receipts;
  if (receipt && receipt.stage !== Stage.UNSPECIFIED) return <Details receipt={receipt} />;
  const mined = await unless("not_found", services.base.findRequest({ id }));
  if (mined) return <p class="notice info">It is in block {count(mined.height)} of the base chain.</p>;
  try {
    const { dropped, provisional } = await services.gateway.getConfirmation({ id }, briefly);
    if (!dropped) return <p class="notice info">The operator has confirmed it, and not posted it yet.</p>;
    const hope = provisional ? " A reorg could still bring it back." : "";
    return (
      <p class="notice bad">{`Dropped: it was confirmed, but failed when it had to be run again (${dropped}).${hope}`}</p>
    );
  } catch (error) {
    const operator = codeOf(error) === "not_found" ? "nor does the operator" : "and the operator does not answer";
    return <p class="notice">The base chain knows nothing of it, {operator}.</p>;
  }
}

function Details({ receipt }: { receipt: Receipt }) {
  const { word, tone, next } = standing(receipt);
  const block = (height?: bigint) => height !== undefined && `block ${count(height)}`;
  const facts: [string, ComponentChildren][] = [
    [kinds[receipt.kind] ?? receipt.kind, receipt.amount > 0n ? money(receipt.amount) : "everything"],
    ["From", receipt.from && link(receipt.from)],
    ["To", link(receipt.to)],
    ["Joined the queue in", block(receipt.queueHeight)],
    ["Due by", block(receipt.deadline)],
    ["Posted in", block(receipt.batchHeight)],
    ["Posted by", posters[receipt.poster]?.name],
    ["Claimed in", block(receipt.claimHeight)],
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
