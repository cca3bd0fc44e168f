# 177: Which library reads a ride code in the gate page?

**This still holds.**

**The problem.** A ride code has 630 characters, which is a dense QR code for a laptop's camera. A browser's own `BarcodeDetector` is missing from too many to rely on.

Three readers got the same made-up frames, in Node.js 20: 1280 × 720, turned by up to 23°, tilted, blurred and noisy, with a new code in each. No real camera was used.
Each cell is frames read, of 20. The machine was crowded, so the times are rough.

| Correction, squares | Width in pixels | `qr` 0.7.3 | `zxing-wasm` 3.1.9 | `jsqr` 1.4.0 |
| --- | --- | --- | --- | --- |
| Low, 73 | 220 | 2 | 20 | 1 |
| | 260 | 19 | 20 | 7 |
| | 320 | 18 | 20 | 14 |
| | 420 | 20 | 20 | 16 |
| Medium, 81 | 220 | 0 | 17 | 1 |
| | 260 | 14 | 20 | 2 |
| | 320 | 20 | 20 | 7 |
| | 420 | 16 | 20 | 17 |
| Milliseconds a frame | | 7 to 47 | 8 to 28 | 69 to 362 |

**ZXing reads best, and `qr` was chosen.** ZXing is 959 kB of WebAssembly, and needs `wasm-unsafe-eval` in a policy that the wallet shares. `qr` needs the phone about a sixth closer,
and a missed frame costs only the wait for the next. Its highest effort read no more frames than its default. `jsqr`, which the tests already had, is the worst, and stays in them as a second opinion.

Ride codes use low correction: at the two small widths it read 21 frames of 40 against 14. The frames had no glare or cracks, where medium should do better. Printed codes keep medium.

The page decides nothing. It posts the text to a real gate, so the journal, the limits and the standing exist once, in Go.
