# 531: Where does a wallet keep its purchases?

**This still holds.**

The outbox was one JSON file, rewritten at each change, so it had to forget, and a payout of a million rows needed records of its own. A callback tied the two, and each had its own idea of a verdict.

| | What goes wrong |
| --- | --- |
| One JSON file for both | Every `pay` rewrites the last payout |
| A file for each payout, in one format | A row that is paid by hand has two records |
| Pebble, which the nodes use | It is meant to stay open, and a wallet opens its store for one change, since commands run side by side |
| **bbolt, with one record for each key and order** | One more library. It checks only its own first pages, so each record has a checksum |

Nothing is forgotten any more, which deleted the limits of 256 and 4,096 requests and the rules for what was safe to drop. A payout's file keeps its list and each row's order, so a lost outbox pays no row twice.

The first command takes in an earlier release's file, and leaves only a higher version in it. An old program then stops, and does not go on without what the new one has signed.

bbolt reports most damage by a panic. One inside `Open` left the file locked, and the next call waited for ever; the test of damaged files found that. Opening now has a time limit.

It makes a payout slower. For 50,000 rows the wallet's own work took 5.0 s on a machine at a load of about 250 (`BenchmarkOwnWork`, one run), of which storing each row twice was some 1.8 s of one core.
The whole command used to take 2 to 3 s, and has not been timed again. The most to gain is in not decoding a record that the command has just written.
