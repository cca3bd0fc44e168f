// Runs before the tests. The packaged browser unpacks itself on first use, and a test
// file that starts meanwhile would take the part that is written for the whole.

import { findChromium } from "./browser";

await findChromium();
