// Every tab of a gate's page could read the one camera, and the quickest would take the passage where the rider may
// not see it. So only one reads: the last that was opened, shown or clicked, of those that are showing.

import { signal } from "@preact/signals";

export const isOurTurn = signal(true);

export function takeTurns(gate: string): void {
  if (!navigator.locks) return; // with no HTTPS there is no camera either
  let turn = new AbortController();
  function ask(steal: boolean) {
    turn.abort();
    turn = new AbortController();
    const ended = turn.signal;
    if (document.hidden || !steal) isOurTurn.value = false;
    if (document.hidden) return;
    async function hold() {
      if (ended.aborted) return;
      isOurTurn.value = true;
      await new Promise((release) => ended.addEventListener("abort", release));
    }
    navigator.locks.request(`kestrel-gate/${gate}`, steal ? { steal } : { signal: ended }, hold).catch((error) => {
      if (ended.aborted) return;
      if (error.name === "AbortError") ask(false);
      else isOurTurn.value = true; // a browser that blocks site data has no locks
    });
  }
  document.addEventListener("visibilitychange", () => ask(true));
  for (const event of ["focus", "pointerdown"]) addEventListener(event, () => isOurTurn.value || ask(true));
  ask(true);
}
