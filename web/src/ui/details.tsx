// The pages speak a rider's language, and keep the chain's one press away: tiers, orders, base money and nodes.
// What needs her attention shows either way. The choice lasts as long as the tab, so a wallet always opens plain at a gate.

import { signal } from "@preact/signals";

const name = "details";

export const showsDetails = signal(wasChosen());

function wasChosen(): boolean {
  try {
    return sessionStorage.getItem(name) === "shown";
  } catch {
    return false; // the browser denies it
  }
}

export function DetailsSwitch({ label }: { label: string }) {
  function flip({ currentTarget }: { currentTarget: HTMLButtonElement }) {
    requestAnimationFrame(() => currentTarget.scrollIntoView()); // what is above it grows too
    showsDetails.value = !showsDetails.value;
    try {
      sessionStorage.setItem(name, showsDetails.value ? "shown" : "hidden");
    } catch {
      // it then lasts as long as the page
    }
  }
  return (
    <button class="switch" aria-expanded={showsDetails.value} onClick={flip}>
      {label}
    </button>
  );
}
