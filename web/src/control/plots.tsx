// The last day, in periods of five minutes. A period of which the office knows nothing has no bar.

import { money } from "../ui/format";
import type { Counts, Period } from "./live";

const periodMs = 5 * 60_000;
const periods = 288;
const height = 60;

export const count = (value: number) => value.toLocaleString("en");
export const cents = (value: number) => money(BigInt(value));
export const meanWaitMs = ({ opened, refused, waitMs }: Counts) => Math.round(waitMs / Math.max(1, opened + refused));

const plots = [
  { title: "Opened", value: (period: Period) => period.opened, show: count },
  { title: "Refused", value: (period: Period) => period.refused, show: count },
  { title: "Mean wait", value: meanWaitMs, show: (ms: number) => `${count(ms)} ms` },
  { title: "At risk", value: (period: Period) => period.atRisk, show: cents },
  { title: "Silent gates", value: (period: Period) => period.silent, show: count },
];

export function Plots({ day, timeMs }: { day: Period[]; timeMs: number }) {
  const placeOf = ({ fromMs }: Period) => periods - 1 - Math.floor((timeMs - fromMs) / periodMs);
  return (
    <section class="plots" aria-label="The last 24 hours, by five minutes">
      {plots.map(({ title, value, show }) => {
        const values = day.map(value);
        const most = Math.max(0, ...values);
        return (
          <figure class="card stack tight">
            <figcaption class="row spread">
              <strong>{title}</strong>
              <span class="number">{show(values.at(-1) ?? 0)}</span>
            </figcaption>
            <svg viewBox={`0 0 ${periods} ${height}`} role="img" aria-label={`${title}: at most ${show(most)}`}>
              {day.map((period, i) => {
                const bar = Math.max(1, (height * values[i]!) / Math.max(1, most));
                return <rect x={placeOf(period)} y={height - bar} width={1} height={bar} />;
              })}
            </svg>
            <span class="small muted">These 5 minutes; at most {show(most)} in 24 hours</span>
          </figure>
        );
      })}
    </section>
  );
}
