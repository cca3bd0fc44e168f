// The browser's storage. Some browsers deny it to a saved file, and a rider can block it for a site.
// An exit from a backup needs none: begun again, it takes up the one under way. Nor does the explorer.

import { memoryStore, type Store } from "../client/store";

function lastingStorage(): Store | undefined {
  try {
    localStorage.getItem("kestrel");
    return localStorage;
  } catch {
    return undefined;
  }
}

const lasting = lastingStorage();

/** If so, `storage` lasts only as long as the page, and must not be given a wallet's key. */
export const isStorageBlocked = lasting === undefined;
export const storage = lasting ?? memoryStore();
