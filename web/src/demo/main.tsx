// The demo of `kestrel up`: a rider's wallet beside two real gates, with the operator's switch and the office's books.

import { Wallet } from "@kestrel-transit/client";
import { ConsoleService } from "@kestrel-transit/client/gen/kestrel/v1/console_pb";
import { named } from "@kestrel-transit/client/keys";
import { dial } from "@kestrel-transit/client/rpc";
import { signal } from "@preact/signals";
import { useMemo } from "preact/hooks";
import { settings } from "../explorer/settings";
import { Display } from "../gate/display";
import { fetchJson, gates, type GateStatus, LiveGate, watchGates } from "../gate/live";
import "../ui/account.css";
import { QrCode, useAction } from "../ui/controls";
import { money } from "../ui/format";
import { LiveAccount } from "../ui/live";
import { Poll, start } from "../ui/session";
import { storage } from "../ui/storage";
import { Balance } from "../wallet/balance";
import { History } from "../wallet/history";
import { LiveRide } from "../wallet/liveride";
import { Ride } from "../wallet/ride";
import "./demo.css";

const controls = dial(ConsoleService, location.origin);
const switchTimeoutMs = 60_000;
const isDrawn = ({ name }: GateStatus) => name === "north" || name === "south";
const bookRows = { paid: "Paid, and final", unsettled: "Not yet final", shownTwice: "Shown twice", owed: "Owed" };

const isOperatorRunning = signal(true);
const books = signal<Record<string, { count: number; amount: number }> | undefined>(undefined);

void start(
  "demo",
  (network) => {
    if (!settings.controls) return <NoDemo />;
    const carol = named("carol");
    const account = new LiveAccount(network, carol.key, new Wallet(network, carol, storage));
    void watchGates();
    new Poll(network, async () => {
      isOperatorRunning.value = (await controls.getConsole({})).operatorRunning;
      books.value = await fetchJson("agency/report");
    });
    return <Demo ride={new LiveRide(account, carol, true)} />;
  },
  { needsKey: false },
);

function NoDemo() {
  return (
    <div class="narrow stack">
      <h1>No demo here</h1>
      <p class="muted">
        It works on the machine that runs <code>kestrel up</code>.
      </p>
    </div>
  );
}

function Demo({ ride }: { ride: LiveRide }) {
  return (
    <>
      <Operator />
      <div class="scene">
        <Ride ride={ride} />
        {gates.value?.filter(isDrawn).map((status) => (
          <Gate key={status.name} status={status} ride={ride} />
        ))}
      </div>
      <div class="scene">
        <History ride={ride} empty="No rides yet." />
        <div class="stack">
          <OtherGates ride={ride} />
          <RealPhone />
        </div>
        <div class="stack">
          <Balance account={ride.account} />
          <Books />
        </div>
      </div>
    </>
  );
}

function Operator() {
  const { busy, fault, run } = useAction();
  const isRunning = isOperatorRunning.value;
  async function flip() {
    const answer = await controls.setOperator({ running: !isRunning, followers: true }, { timeoutMs: switchTimeoutMs });
    isOperatorRunning.value = answer.operatorRunning;
  }
  return (
    <section class="card" aria-label="The operator">
      <div class="row spread">
        <p class="cue" role="status">
          {isRunning ? (
            <>
              <b>This is Carol’s phone, and two gates.</b> Her code opens one, and the other refuses it. Then kill the
              operator, and take the next ride.
            </>
          ) : (
            <>
              <b>The operator is dead.</b> The gates still open, at the agency’s risk. They cannot ask each other, so
              one code opens both, and is charged once. Ride, bring it back, and see the fare paid.
            </>
          )}
        </p>
        <button class={isRunning ? "danger" : "primary"} aria-disabled={busy || undefined} onClick={() => run(flip)}>
          {isRunning ? "Kill the operator" : "Restart the operator"}
        </button>
      </div>
      {fault}
    </section>
  );
}

/** A phone stops renewing a code that has been paid, and the second gate should refuse it as used, not as stale. */
async function showCode(ride: LiveRide, gate: LiveGate): Promise<void> {
  ride.rides.resume();
  const { code } = await ride.rides.show();
  if (!gate.isOpenFor(code)) await gate.scan(code);
}

function OtherGates({ ride }: { ride: LiveRide }) {
  const others = gates.value?.filter((status) => !isDrawn(status)) ?? [];
  return others.length === 0 ? null : (
    <section class="card stack tight">
      <h2>The rest of the network</h2>
      <p class="small muted">Leave by an exit, and her journey gets its price.</p>
      {others.map((status) => (
        <OtherGate key={status.name} status={status} ride={ride} />
      ))}
    </section>
  );
}

function OtherGate({ status: { name, role }, ride }: { status: GateStatus; ride: LiveRide }) {
  const gate = useMemo(() => new LiveGate(name), []);
  const { fault, run } = useAction();
  const verdict = gate.verdict.value;
  return (
    <div class="row spread">
      <button disabled={!ride.shown.value} onClick={() => run(() => showCode(ride, gate))}>
        {role === "exit" ? `Leave at ${name.replace("-exit", "")}` : `Enter at ${name}`}
      </button>
      <span role="status">
        {verdict && (
          <span class={`badge ${verdict.open ? "good" : "bad"}`}>{verdict.open ? "Open" : verdict.message}</span>
        )}
      </span>
      {fault}
    </div>
  );
}

function Gate({ status, ride }: { status: GateStatus; ride: LiveRide }) {
  const gate = useMemo(() => new LiveGate(status.name), []);
  const { fault, run } = useAction();
  return (
    <Display gate={gate} status={status}>
      <button class="primary large" disabled={!ride.shown.value} onClick={() => run(() => showCode(ride, gate))}>
        Show the code at {status.name}
      </button>
      {fault}
      <a class="small" href={`gate.html#${encodeURIComponent(status.name)}`} target="_blank">
        Use a camera at {status.name}
      </a>
    </Display>
  );
}

function Books() {
  return (
    <section class="card stack tight books" aria-labelledby="books">
      <h2 id="books">The office’s books</h2>
      <dl class="stack tight">
        {Object.entries(bookRows).map(([name, label]) => {
          const row = books.value?.[name];
          return (
            <div class="line">
              <dt class="muted">{label}</dt>
              <dd class="number" data-tier={name}>
                {row ? `${row.count} · ${money(BigInt(row.amount))}` : "–"}
              </dd>
            </div>
          );
        })}
      </dl>
    </section>
  );
}

function RealPhone() {
  return (
    <section class="card stack tight">
      <h2>With a real phone</h2>
      {settings.phones ? (
        <>
          <QrCode text={settings.phones} label="The wallet’s address for phones" />
          <p class="small muted">
            Open <code>{settings.phones}</code> on it, and pass the warning about the certificate. Make a wallet, top
            up, and hold its code to a gate’s camera.
          </p>
        </>
      ) : (
        <p class="small muted">
          Run <code>kestrel up --demo --listen ADDRESS</code>, with this machine’s address on your network.
        </p>
      )}
    </section>
  );
}
