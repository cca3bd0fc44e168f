// The service worker. It keeps one whole build of the pages on the device, so that they start when their site is gone.
//
// The copy is used first, and never expires. A site that is down, or a domain that now shows an error or somebody
// else's page, therefore changes nothing. A new build replaces it only once all its files have arrived intact,
// and then at once: a till may never close its last tab. Open pages run on as they are, and offer a reload.

/** Set by web/build.ts: a name for the build, and each file's hash in the form of Subresource Integrity. */
declare const build: { version: string; files: Record<string, string> };

declare const registration: ServiceWorkerRegistration;
declare function skipWaiting(): Promise<void>;

interface WorkerEvent extends Event {
  request: Request;
  ports: MessagePort[];
  waitUntil(work: Promise<unknown>): void;
  respondWith(response: Promise<Response>): void;
}

const cachePrefix = "kestrel-pages-";
const cacheName = cachePrefix + build.version;
const root = new URL("./", location.href).href;

function on(type: string, handle: (event: WorkerEvent) => void): void {
  addEventListener(type, (event) => handle(event as WorkerEvent));
}

async function fill(): Promise<void> {
  const requests = Object.entries(build.files).map(([name, integrity]) => new Request(root + name, { integrity }));
  const cache = await caches.open(cacheName);
  try {
    const home = await fetch(root, { method: "HEAD" }); // a gate's site leads to its own page, and not the wallet
    await cache.addAll(requests);
    if (home.redirected && home.url !== root && fileFor(new Request(home.url)))
      await cache.put(root, Response.redirect(home.url));
  } catch (error) {
    if ((await cache.keys()).length === 0) await caches.delete(cacheName);
    throw error;
  }
}

/** A browser can delete a cache and keep its worker. This fetches the build again if so, and says whether it is whole. */
async function refill(): Promise<boolean> {
  const kept = await Promise.all(
    Object.keys(build.files).map((name) => caches.match(root + name, { cacheName, ignoreVary: true })),
  );
  if (!kept.every(Boolean)) await fill();
  return true;
}

/** It spares the last, which a page may be half way through loading. If a later one is on its way, that does this. */
async function deleteEarlierBuilds(): Promise<void> {
  const earlier = (await caches.keys()).filter((name) => name.startsWith(cachePrefix) && name !== cacheName);
  for (const name of earlier.slice(0, -1)) {
    if (registration.installing || registration.waiting) return;
    await caches.delete(name);
  }
}

/** The file that a request is for, if it is one of the build's. A page may be named without ".html". */
function fileFor(request: Request): string | undefined {
  if (request.method !== "GET" || !request.url.startsWith(root)) return undefined;
  const path = request.url.slice(root.length).replace(/[?#].*/, "") || "index.html";
  return [path, `${path}.html`].find((name) => Object.hasOwn(build.files, name));
}

async function serve(name: string, request: Request): Promise<Response> {
  const options = { cacheName, ignoreVary: true, ignoreSearch: true };
  const kept = (await caches.match(request, options)) ?? (await caches.match(root + name, options));
  return kept ?? fetch(request);
}

on("install", (event) => event.waitUntil(fill().then(() => skipWaiting())));
on("message", (event) => {
  const isWhole = refill().catch(() => false);
  event.waitUntil(isWhole.then((answer) => event.ports[0]?.postMessage(answer)));
});
on("activate", (event) => event.waitUntil(deleteEarlierBuilds()));
on("fetch", (event) => {
  const name = fileFor(event.request);
  if (name) {
    event.respondWith(serve(name, event.request));
  } else if (event.request.url.startsWith(`${root}shared-`)) {
    // These are named by their contents, so the last build's will do.
    event.respondWith(caches.match(event.request, { ignoreVary: true }).then((kept) => kept ?? fetch(event.request)));
  } else if (event.request.mode === "navigate") {
    // An installed wallet may have no back button, so a link to the explorer must not end at the browser's error page.
    event.respondWith(fetch(event.request).catch(() => Response.redirect(root)));
  }
});

export {};
