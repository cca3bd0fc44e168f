// Whether something was paid, by what nodes have shown. It is pure. What was not found is never taken for what did not
// happen. Package fate has the same rule in Go, and internal/fate/testdata/cases.json holds both to the same answers.

import { type Hash, max } from "./bytes";

/** A range of heights, with both ends. */
export interface Blocks {
  from: bigint;
  through: bigint;
}

export interface Sighting {
  id: Hash;
  batchHeight: bigint;
  position: bigint;
  /** A base node has executed it. */
  proved: boolean;
}

/** What one node has shown. Silence, an error and a search that was cut short show nothing. */
export interface Evidence<Payment> {
  /** It is a base node's, and so is believed. */
  ofBase?: boolean;
  payments?: Payment[];
  /** It has searched all of these, and found no payment. */
  none?: Blocks;
  /** A base node has shown some of it to be false, so none of it counts. */
  contradicted?: boolean;
}

export type Verdict<Payment> =
  | { is: "paid"; payment: Payment; all: Payment[] }
  /** No block up to `through` paid it. If `proved`, base nodes alone show that. */
  | { is: "unpaid"; through: bigint; proved: boolean }
  | { is: "unknown" };

/** Weighs the evidence about something that could have been paid in some blocks. */
export function judge<Payment extends Sighting>(possible: Blocks, evidence: Evidence<Payment>[]): Verdict<Payment> {
  const proved = evidence.flatMap(({ ofBase, none }) => (ofBase && none ? [none] : []));
  const isRuledOut = (payment: Payment) =>
    !payment.proved &&
    proved.some(({ from, through }) => from <= payment.batchHeight && payment.batchHeight <= through);
  const credible = evidence.filter(({ contradicted, payments }) => !contradicted && !payments?.some(isRuledOut));

  const reports = credible.flatMap(({ payments }) => payments ?? []);
  reports.sort((a, b) => Number(b.proved) - Number(a.proved) || Number(a.position - b.position));
  const best = new Map<Hash, Payment>();
  for (const report of reports) best.set(report.id, best.get(report.id) ?? report);
  if (reports[0]) return { is: "paid", payment: reports[0], all: [...best.values()] };

  const searched = credible.flatMap(({ none }) => none ?? []);
  const through = reach(searched, possible);
  if (through === undefined) return { is: "unknown" };
  return { is: "unpaid", through, proved: reach(proved, possible) !== undefined };
}

/** How far some ranges go, if they leave out no possible block. */
function reach(ranges: Blocks[], possible: Blocks): bigint | undefined {
  let reached: bigint | undefined;
  for (const { from, through } of [...ranges].sort((a, b) => Number(a.from - b.from))) {
    const before = reached ?? 0n; // the genesis pays nothing
    if (from <= possible.from || from <= before + 1n) reached = max(before, through);
  }
  return reached !== undefined && reached >= possible.through ? reached : undefined;
}
