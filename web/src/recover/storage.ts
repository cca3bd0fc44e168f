// Some browsers deny a saved file any storage. An exit needs none: begun again, it takes up the one under way.
// This is imported first, since other modules reach for localStorage as they load.

import { memoryStore } from "../client/store";

try {
  localStorage.getItem("kestrel");
} catch {
  Object.defineProperty(window, "localStorage", { value: memoryStore() });
}
