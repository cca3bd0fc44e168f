// Keeps the pages and the key on the device, keeps the pages fresh, and offers to put the wallet on the home screen.

import { signal, useSignal } from "@preact/signals";
import { useEffect } from "preact/hooks";

interface InstallPrompt extends Event {
  prompt(): Promise<unknown>;
}

/** A browser looks for a new build by itself only when a page loads. */
const updateEveryMs = 15 * 60_000;

const keptOffline = signal(false);
const isOutdated = signal(false);
/** Only some browsers let a page ask. The others have it in their menu. */
const installPrompt = signal<InstallPrompt | undefined>(undefined);

/** An iPhone's browser shares no storage with its home screen, and clears a site's after a week of not being visited. */
export const mustInstallFirst = "standalone" in navigator && !navigator.standalone && navigator.maxTouchPoints > 0;

export function keepOffline(): void {
  addEventListener("beforeinstallprompt", (event) => (installPrompt.value = event as InstallPrompt));
  // There is no service worker without HTTPS, or in some private windows. The page works all the same, while online.
  navigator.serviceWorker
    ?.register("worker.js")
    .then(watchForUpdates)
    .catch(() => {});
  void checkCopy();
}

/** Only the worker knows whether it still has every file. */
async function checkCopy(): Promise<void> {
  const registration = await navigator.serviceWorker?.ready;
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = ({ data }) => (keptOffline.value = data === true);
  registration?.active?.postMessage(null, [port2]);
}

function watchForUpdates(registration: ServiceWorkerRegistration): void {
  function follow() {
    const next = registration.installing ?? registration.waiting;
    if (!next || !registration.active) return; // the first build is the one that this page runs
    next.addEventListener("statechange", () => (isOutdated.value ||= next.state === "activated"));
  }
  const look = () => document.hidden || Promise.allSettled([registration.update(), checkCopy()]);
  follow();
  registration.addEventListener("updatefound", follow);
  setInterval(look, updateEveryMs);
  document.addEventListener("visibilitychange", look);
}

/** Money is sent from dialogs, and the stylesheet hides this while one is open. */
export function Update() {
  return isOutdated.value ? (
    <div class="update notice info row spread" role="status">
      A new version is ready.
      <button onClick={() => location.reload()}>Reload</button>
    </div>
  ) : null;
}

export function InstallFirst() {
  return (
    <p class="notice warn">
      <b>First add this page to your home screen:</b> tap Share, and then Add to Home Screen. Make your wallet there.
      One that is made here would not show there, and this browser erases it after a week with no visit.
    </p>
  );
}

/** For a page that holds a key. A browser that runs short of room deletes the storage of sites that it does not keep. */
export function Install() {
  const installed = matchMedia("(display-mode: standalone)").matches;
  const prompt = installPrompt.value;
  const mayBeErased = useSignal(false);
  async function askToBeKept() {
    mayBeErased.value = !(await navigator.storage?.persist?.().catch(() => false));
  }
  // Browsers go by how much a site is used, so one that has refused may agree later.
  useEffect(() => void askToBeKept(), []);
  async function install() {
    installPrompt.value = undefined; // a prompt can be shown only once
    await prompt?.prompt();
    await askToBeKept();
  }
  if (installed && keptOffline.value && !mayBeErased.value) return null;
  return (
    <section class="card stack tight">
      <div class="row spread">
        <h2>On this device</h2>
        {prompt && <button onClick={install}>Install</button>}
      </div>
      <p class="small muted">
        {keptOffline.value
          ? "This wallet opens with no signal, and even if its website closes."
          : "In this browser the wallet needs the internet to open. Keep your backup file."}
      </p>
      {mayBeErased.value && (
        <p class="notice warn">
          This browser may erase your wallet, and you would then need your backup.{" "}
          {mustInstallFirst
            ? "Add this page to your home screen, and restore your wallet there."
            : !installed && "Add this page to your home screen to make that less likely."}
        </p>
      )}
    </section>
  );
}
