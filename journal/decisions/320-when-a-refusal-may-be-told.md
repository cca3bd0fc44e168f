# When may a refusal be told?

**This has been replaced.** Taps and forced requests are different bytes, so a refusal is always true ([511](511-where-is-a-verdict-made.md)).

A request that the sequencer refused as `expired` could still be paid by the queue ([S1](../bugs/S1-a-payment-was-refused-as-expired-and-charged.md)).

| Option | |
| --- | --- |
| Look for it in the queue | Not built. A reorg can put it there afterwards |
| Execute it while the clock allows | Not built. It would charge a rider up to 64 blocks after the expiry that she signed |
| No verdict until the clock has reached the expiry | Not built. A rebase runs again the entries that are not final |
| No verdict until the entries up to the expiry are final too | Chosen |

The machine executes and remembers what it did before, and `Machine.Answer` changes only what senders are told. So there is no new level.
The first version did that inside `Apply`, and failed the test that replays the released program's logs and compares their results.

Turning level 1's `overflow` for a try into `too_early` was taken back, since leaders of both releases are tested to agree on it.
