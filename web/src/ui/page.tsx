// What every page has: its frame, and its way to the network.

import { connect } from "@kestrel-transit/client/rpc";
import { type ComponentChildren, render } from "preact";
import { showsDetails } from "./details";
import { guardButtons } from "./guard";
import { Icon } from "./icons";
import { isBrowserTooOld, TooOld } from "./tooold";

/** For the explorer, which shows its follower's word. Pages that hold a key call base nodes directly: connection.ts. */
export const services = connect({ base: location.origin, gateway: location.origin, follower: location.origin });

const pages = [
  { name: "wallet", href: "./", label: "Wallet" },
  { name: "exit", href: "exit.html", label: "Get money out" },
  { name: "vendor", href: "vendor.html", label: "For shops" },
  { name: "explorer", href: "explorer.html", label: "Explorer" },
] as const;

type PageName = (typeof pages)[number]["name"] | "demo";

function Navigation({ current }: { current: PageName }) {
  const hasExplorer = showsDetails.value || current === "explorer" || current === "demo";
  return (
    <nav aria-label="Pages">
      {pages
        .filter(({ name }) => hasExplorer || name !== "explorer")
        .map(({ name, href, label }) => (
          <a key={name} href={href} aria-current={name === current ? "page" : undefined}>
            <Icon name={name} />
            {label}
          </a>
        ))}
    </nav>
  );
}

/** Shows a page's content under the navigation. */
export function mount(current: PageName, content: ComponentChildren) {
  guardButtons();
  document.body.replaceChildren();
  render(
    <>
      <header class="masthead">
        <a class="brand" href="./">
          <img src="icon.svg" alt="" width={28} height={28} />
          Kestrel
        </a>
        <Navigation current={current} />
      </header>
      <main class={current}>{isBrowserTooOld ? <TooOld /> : content}</main>
    </>,
    document.body,
  );
}
