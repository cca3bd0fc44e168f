# 377: What does the repeat of a payout that signed nothing mean?

**This still holds.**

April's list has March's rows. Its run fails before it signs, and she repeats it without the flag, as the manual says. That passed for March, and paid nobody with status 0 (W3, N1245).

| | What goes wrong |
| --- | --- |
| A mark for the payer and the path, which any signing ends | Built first. The file moves, March is unfinished, or a look at March ends the mark |
| A mark for the rows | The file may be what failed, and its rows may change before the repeat |
| Fail whenever a run has nothing to pay | Scripts that repeat a payout until it succeeds would never end |
| **Each run with a flag notes which payouts there are, and only its own signing removes the note** | After a failed start, all the wallet's earlier payouts need `--name` |

The note depends on nothing that can fail or change, and on no clock. A later payout is not in it, so it never has to be ended.
A `--name` that the payer already had begins nothing. A first version also excused a `--new` that was stopped by an unfinished payout. The review's case then failed again, since March is unfinished if only its wait timed out.
