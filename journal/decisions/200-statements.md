# How does a million-line statement reach its reader?

**This still holds.**

## The problem

A million payments took 13 minutes by the command and 57 s by the API, and the page stopped at 200,000. Each read `GetHistory` from the newest receipt, and the page asked a base node for each block's time.

## What was decided

No rival was built.

- **Pages, not a stream.** A browser can call them, no slow reader holds a lock, and a cursor is two positions, good at any follower. Only the first page waits for word of the tip.
- **The follower works out kinds, changes and balances,** so that logic is written once. The command and the page check that each line follows from the last, and that they come to a proved balance where there is one.
- **Lines are not checked one by one with a base node.** That would be 4,000 calls for a million, and cannot show that none is missing.
- **No free text.** A line whose fields are not lower-case letters and digits is refused, so there is nothing to quote for a spreadsheet.
- **A time is the block's.** A fare that was confirmed at 23:59:59 may be in the next day's books, and one that a reorg moved has the new block's time. Any other time would be the operator's word.
- **Only the payer's statement marks a refund.** Marking those received would cost a search of the index for every sale.

## Measurements

Three runs each, on 6 cores of a busy machine, with the files in the kernel's cache. From a cold disk a line is one scattered read, which was not timed.

| | Before, in an internal study | Target | Now |
| --- | --- | --- | --- |
| The API in Go, 1,019,366 lines | 57 s | 5 s | 3.5, 3.5, 3.5 s |
| An old period of 10,557 lines | all that is newer | what it returns | 36, 39, 33 ms |
| The command, CSV | 13 minutes | 10 s | 3.8, 3.9, 3.7 s |
| The command, JSON | | 10 s | 4.1, 3.8, 3.5 s |
| The command on a running cluster, 1,000,001 lines | | 10 s, in flat memory | 5.7, 5.6, 5.3 s, in 47 MB |
| The page on that cluster, in Chromium | impossible | 60 s | 22, 24, 23 s, for 203 MB |

The first four are `go test ./internal/follower -run none -bench Statement -benchtime 1x -v`: one payee's share of 8 million fares from a million riders, with no blocks arriving meanwhile.
The cluster had one node of each role, TLS and 2,000 riders, who paid only that payee and had stopped. Two thirds of the follower's 4.5 µs a line is bech32.

**On a busy chain,** with a million accounts and 2,000 other payments a second, a payer's million lines took 5.5, 5.3 and 5.8 s by the command, and 4.4, 4.8 and 4.8 by the API.
That is `go test ./test -run none -bench Statement -benchtime 1x -count 3`, with the whole cluster on 16 cores. On two cores of an overloaded machine it was 40 to 47 s, and 24 to 36. The page was not timed there.
