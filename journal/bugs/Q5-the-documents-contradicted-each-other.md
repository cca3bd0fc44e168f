# Q5: the documents contradicted each other

## How it showed

An internal review listed every promise of the manual, and found 16 places where two documents disagreed. The README named two known issues, and the journal dozens.

## Cause

A fact was stated in several places, and a change rewrote only one.

## Fix

| | Now |
| --- | --- |
| Declines | The command line's page says what P12 does |
| P7's exceptions | The protocol names a thief of the sequencer's key. No rule can keep a confirmation against someone whose batches the base chain takes as the operator's |
| An exit's longest time | 34 minutes alone, and 39 when everyone leaves, which is the protocol's 1,152 blocks. The blocks' room for exits and claims allows no less |
| A photograph | Gates refuse it after 30 s. The ticket in it is the payment, and no renewal takes that back |
| Credited deposits | The fix of S2 made the stronger statement true |
| Phones | The protocol points to C12, which is open |
| The faucet, followers, collects | The API's comments say what the manual does |
| Sizes | 113 bytes a fare and 360,000 fares a second. The others dated from a posted fare of 84 bytes |
| Failover | The gates' page gives the figure that was measured |
| What is checked | The manual points to the check's own list |
| Backups, keys | The runbook and `SECURITY.md` have the office |
| "The gates shut" | They get no verdicts, and open at risk |
| The README's 12 ms | It says that earlier code was measured |

The README lists every open bug, and `lab/knownbug` fails unless that list and the marked tests agree.

`lab/promisecheck/PROMISES.md` cited sections that had gone. Its sources are now links, which a test follows.
