// The browser's storage. Some browsers deny it to a saved file, and a rider can block it for a site.
// An exit from a backup needs none: begun again, it takes up the one under way. Nor does the explorer.

import { storageFailed, type Store } from "@kestrel-transit/client/store";
import { Database } from "./database";

/** A page awaits its `open` before it reads. Unless it `isOpen` then, it lasts only as long as the page. */
export const storage = new Database();

/** For the pages that get money out, which must go on in a browser that can keep nothing safe from a crash. */
export const exitStorage: Store = {
  getItem: (name) => storage.getItem(name),
  setItem: (name, text) => storage.setItem(name, text),
  removeItem: (name) => storage.removeItem(name),
  key: (index) => storage.key(index),
  flush: () => storage.flush().catch(() => {}),
  takeTurn: (name) => storage.takeTurn(name),
};

/** Loads the page again, once the disk has a new key. */
export async function flushAndReload(): Promise<void> {
  await storage.flush().catch((error) => Promise.reject(storageFailed(error)));
  location.reload();
}
