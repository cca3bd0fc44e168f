# N481: a leader went on confirming while it read the headers that it had missed

## How it showed

A tester in an internal review saw it by reading, and another showed it. The replicas were cut off from the base chain for 600 blocks, and a rider's exit became final. The link then came back at 32 kB a second.
His fares were confirmed for 11 s more, 891 of them, though the replicas had been told how far the chain had got. That breaks promise 80. On a fast link it lasted under 0.4 s.

## Cause

Each missed header names the tip's height, but a replica ignored all that were far below it, and its reasons to pause went by the last tip.

## Fix

It notes that height, and the 64 blocks of P7 are counted up to it. A block that it has not read is taken to hold an entry.

## Cost

After a cut of over 64 blocks, the gates can shut while the missed headers are read. If the base chain is lost again meanwhile, they stay shut until it is back.
That also goes for a standby that was caught so and is then elected, though its machine is current, as a second review showed.

## Tests

`TestALeaderConfirmsNothingWhileItReadsManyMissedHeaders`, in `internal/sequencer`.
