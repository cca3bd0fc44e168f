// The places and the gates, worst first, with what staff can do to each.

import type { ComponentChildren } from "preact";
import { duration } from "../ui/format";
import type { Action, Board, Counts, Gate, LiveRoom } from "./live";
import { cents, count, meanWaitMs } from "./plots";

const faultWords: Record<string, string> = {
  barrier_stuck: "Barrier stuck",
  gate_refusing: "Refusing riders",
  fares_expiring: "Fares expiring",
  gate_silent: "Silent",
  gate_near_limit: "Near its limit",
  gate_offline: "No operator",
  journal_unreported: "Journal not handed in",
  standing_stale: "Standing out of date",
  gate_clock_wrong: "Clock wrong",
  gate_place_unknown: "Place not in the tariff",
};

export const describeFault = (kind: string) => faultWords[kind] ?? kind;

const acts = {
  open: { label: "Open", question: (name: string) => `Let everyone through ${name} for four hours, with no fare?` },
  shut: { label: "Shut", question: (name: string) => `Refuse everyone at ${name} for four hours?` },
  resume: { label: "Resume", question: (name: string) => `Have ${name} work as usual again?` },
  "revoke-gate": { label: "Revoke", question: (name: string) => `Shut ${name}, and take no journal from it?` },
  restore: { label: "Restore", question: (name: string) => `Trust ${name} again?` },
};

export function Act(props: { room: LiveRoom; action: Action & keyof typeof acts; name: string; target?: string }) {
  const { room, action, name, target = name } = props;
  const { label, question } = acts[action];
  return (
    <button aria-label={`${label} ${name}`} onClick={() => confirm(question(name)) && room.command(action, target)}>
      {label}
    </button>
  );
}

function List(props: { title: string; found: number; heads: string[]; rows: ComponentChildren[] }) {
  const { title, found, heads, rows } = props;
  return (
    <section class="card list" aria-label={title} tabIndex={0}>
      <h2>
        {title}{" "}
        <span class="small muted">{rows.length < found ? `the worst ${rows.length} of ${count(found)}` : found}</span>
      </h2>
      <table>
        <thead>
          <tr>
            {[...heads, "Last contact", "Opened", "Refused", "Mean wait", "At risk", "Commands"].map((head) => (
              <th>{head}</th>
            ))}
          </tr>
        </thead>
        <tbody>{rows}</tbody>
      </table>
    </section>
  );
}

function Figures({ counts, contact }: { counts: Counts; contact: string }) {
  const figures = [
    contact,
    count(counts.opened),
    count(counts.refused),
    `${meanWaitMs(counts)} ms`,
    cents(counts.atRisk),
  ];
  return (
    <>
      {figures.map((figure) => (
        <td class="number">{figure}</td>
      ))}
    </>
  );
}

export function Places({ room, board }: { room: LiveRoom; board: Board }) {
  const rows = board.places.map((place) => (
    <tr key={place.name}>
      <th scope="row">
        <button onClick={() => room.show({ find: "", place: place.name })}>{place.name || "No place given"}</button>
      </th>
      <td>
        {count(place.gates)} {place.held > 0 && <span class="badge info">{count(place.held)} held</span>}{" "}
        {place.worst && (
          <span class="badge bad">
            {count(place.faulty)} faulty: {describeFault(place.worst)}
          </span>
        )}
      </td>
      <Figures counts={place} contact={`${duration(place.quietMs)} ago`} />
      <td>
        {place.name !== "" &&
          (["open", "shut", "resume"] as const).map((action) => <Act room={room} action={action} name={place.name} />)}
      </td>
    </tr>
  ));
  return <List title="Places" found={board.placesFound} heads={["Place", "Gates"]} rows={rows} />;
}

function countsOf({ total, waitMs, atRisk }: Gate): Counts {
  const refused = Object.values(total.refused ?? {}).reduce((sum, some) => sum + some, 0);
  return { opened: total.opened ?? 0, refused, waitMs, atRisk };
}

export function Gates({ room, board }: { room: LiveRoom; board: Board }) {
  const rows = board.gates.map((gate) => (
    <tr key={gate.address}>
      <th scope="row">{gate.name}</th>
      <td>{gate.place}</td>
      <td>
        {gate.state} {gate.held && <span class="badge info">held {gate.held}</span>}
        {gate.faults?.map(({ kind, detail }) => (
          <div>
            <span class="badge bad">{describeFault(kind)}</span> <span class="small">{detail}</span>
          </div>
        ))}
      </td>
      <Figures
        counts={countsOf(gate)}
        contact={["awaited", "revoked"].includes(gate.state) ? "none" : `${duration(gate.quietMs)} ago`}
      />
      <td>
        {gate.state === "revoked" ? (
          <Act room={room} action="restore" name={gate.name} target={gate.address} />
        ) : (
          <>
            {(["open", "shut", "resume"] as const).map((action) => (
              <Act room={room} action={action} name={gate.name} />
            ))}
            <Act room={room} action="revoke-gate" name={gate.name} target={gate.address} />
          </>
        )}
      </td>
    </tr>
  ));
  return <List title="Gates" found={board.gatesFound} heads={["Gate", "Place", "State"]} rows={rows} />;
}
