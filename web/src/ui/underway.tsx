import type { Whereabouts } from "@kestrel-transit/client";
import { money } from "./format";

/** The money that a balance does not show, or is about to lose. It goes under that balance. */
export function UnderWay({ whereabouts }: { whereabouts?: Whereabouts }) {
  if (!whereabouts) return null;
  const { arriving, leaving, owed, withdrawn, unclaimed, isWhole } = whereabouts;
  return (
    <>
      {leaving > 0n && <p class="small">{money(leaving)} of it is queued to go out</p>}
      {owed > 0n && <p class="small">{money(owed)} in fares has yet to be charged</p>}
      {arriving > 0n && <p class="small">{money(arriving)} more is on its way</p>}
      {withdrawn + unclaimed > 0n && (
        <p class="small">{money(withdrawn + unclaimed)} is being withdrawn, and has yet to reach the base account</p>
      )}
      {!isWhole && <p class="small">More may be under way: the base chain cannot be searched just now</p>}
    </>
  );
}
