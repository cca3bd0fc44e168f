// What the wallet, the exit page and the vendor view share: the key, the connection, and the beat of their polling.

import { codeOf, type Network, sleep } from "@kestrel-transit/client";
import { signal } from "@preact/signals";
import type { ComponentChildren } from "preact";
import { keepOffline, Update } from "../offline/install";
import { BaseNodes } from "./basenodes";
import { loadConnection, networkOf, savedConnection } from "./connection";
import { showsDetails } from "./details";
import { awaitGlance } from "./guard";
import { mount } from "./page";
import { isBrowserTooOld } from "./tooold";
import { storage } from "./storage";
import { Unlock } from "./unlock";
import { hasWallet, isLocked, reloadOnNewKey } from "./vault";
import { explain } from "./words";

export { savedSigner } from "./vault";

const fastestPollMs = 400;
const slowestPollMs = 1500;
/** A follower says `unavailable` for a moment after each reorg, which is not worth alarming anyone with. */
const failuresToShrugOff = 3;

/** Shows a page once its chain is known, which after the first visit needs no network. */
export async function start(
  name: Parameters<typeof mount>[0],
  page: (network: Network) => ComponentChildren,
  { needsKey = true } = {},
) {
  const content = signal<ComponentChildren>(<Connecting />);
  const Content = () => (
    <>
      <Update />
      {content.value}
    </>
  );
  mount(name, <Content />);
  if (isBrowserTooOld) return;
  await storage.open();
  if (!storage.isOpen && !hasWallet()) {
    content.value = <StorageBlocked />;
    return;
  }
  reloadOnNewKey();
  keepOffline();
  let connection = await loadConnection();
  while (!connection) {
    content.value = <Connecting failing />;
    await sleep(slowestPollMs);
    connection = await loadConnection();
  }
  const network = networkOf(connection);
  const baseNodes = (
    <BaseNodes network={network} connection={connection} save={(chosen) => savedConnection.set(chosen)} />
  );
  if (needsKey && isLocked()) {
    await new Promise<void>((resolve) => {
      content.value = [<Unlock network={network} done={resolve} />, baseNodes];
    });
  }
  awaitGlance();
  const Foot = () => (showsDetails.value || name === "exit" ? baseNodes : null);
  content.value = [page(network), <Foot />];
}

function StorageBlocked() {
  return (
    <div class="narrow stack">
      <h1>This browser blocks site data</h1>
      <p class="notice warn" role="alert">
        This page keeps a key and its payments in the browser, and cannot read them just now. Allow cookies and site
        data for this site, and reload.
      </p>
      <p>
        With your backup, you can <a href="recover.html">get your money out</a> without that.
      </p>
    </div>
  );
}

function Connecting({ failing = false }) {
  return (
    <div class="narrow stack" role="status">
      <h1>Connecting…</h1>
      {failing && <p class="notice warn">This site cannot be reached just now. This page keeps trying.</p>}
    </div>
  );
}

/** Runs some work about once a block, or `slowness` times less often, and never twice at once. */
export class Poll {
  /** Why the work keeps failing, in words for people. */
  readonly trouble = signal("");
  #wake = () => {};

  constructor(network: Network, work: () => Promise<void>, slowness = 1) {
    void this.#run(work, slowness * Math.min(slowestPollMs, Math.max(fastestPollMs, network.params.blockMs)));
  }

  /** Skips the next pause. */
  now(): void {
    this.#wake();
  }

  async #run(work: () => Promise<void>, pauseMs: number): Promise<never> {
    for (let failures = 0; ;) {
      const woken = new Promise<void>((resolve) => (this.#wake = resolve));
      try {
        await work();
        [failures, this.trouble.value] = [0, ""];
      } catch (error) {
        if (++failures > failuresToShrugOff || codeOf(error) === "bad_proof") this.trouble.value = explain(error);
      }
      await Promise.race([sleep(pauseMs), woken]);
    }
  }
}

export function Trouble({ poll }: { poll: Poll }) {
  return poll.trouble.value ? (
    <p class="notice warn" role="alert">
      {poll.trouble.value} What you see may be out of date, and this page keeps trying.
    </p>
  ) : null;
}
