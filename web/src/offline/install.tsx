// Keeps the pages on the device, and offers to put the wallet on its home screen.

import { signal } from "@preact/signals";

interface InstallPrompt extends Event {
  prompt(): Promise<unknown>;
}

const keptOffline = signal(false);
/** Only some browsers let a page ask. The others have it in their menu. */
const installPrompt = signal<InstallPrompt | undefined>(undefined);

export function keepOffline(): void {
  addEventListener("beforeinstallprompt", (event) => (installPrompt.value = event as InstallPrompt));
  // There is no service worker without HTTPS, or in some private windows. The page works all the same, while online.
  void navigator.serviceWorker?.register("worker.js").catch(() => {});
  void navigator.serviceWorker?.ready.then(() => (keptOffline.value = true));
}

export function Install() {
  const installed = matchMedia("(display-mode: standalone)").matches;
  const prompt = installPrompt.value;
  async function install() {
    installPrompt.value = undefined; // a prompt can be shown only once
    await prompt?.prompt();
    // A browser that runs short of room may otherwise delete the site's storage, and the key with it.
    await navigator.storage?.persist();
  }
  if (installed && keptOffline.value) return null;
  return (
    <section class="card stack tight">
      <div class="row spread">
        <h2>On this device</h2>
        {prompt && <button onClick={install}>Install</button>}
      </div>
      <p class="small muted">
        {keptOffline.value
          ? "This wallet starts even if its site is gone. Add it to your home screen, so that the browser keeps it."
          : "This browser has not kept a copy of the wallet, so it starts only while its site is up. Keep your backup file."}
      </p>
    </section>
  );
}
