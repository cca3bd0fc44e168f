# 285: What in executing and hashing a block is not the work itself?

**This still holds.**

## The problem

Eight nodes hash each block into their trees, and among them execute each payment 13 times. At 200,000 a second that was 19 µs a payment ([286](286-what-stops-the-rush-hours-rows.md)).
A fifth of the tree's time went on hashing each leaf's gaps alone, outside the lanes. Loops that only read ahead took 4.5 µs, in which the core did nothing else.

## What was tried

`go test ./internal/rules/settlement -run xxx -bench ARushOfDraws -benchtime 15x`, by the thread's own time. Ten builds ran side by side, three times, on a busy virtual EPYC with IFMA, and all gave one root.
Each row adds one change to the row above, and has the least and the most of its three runs.

| ns a fare | Executing, with receipts | Hashing |
| --- | --- | --- |
| As it was | 496-721 | 679-905 |
| 1. SHA-256 reads messages where they lie, by masked loads | 513-638 | 636-789 |
| 2. Gaps are hashed in lanes, with a queue for each count | 524-694 | 541-685 |
| 3. Prefetches between payments, in place of the loops that read ahead | 570-657 | 541-598 |
| 4. Varints a word at a time: decoding went from 43-59 to 42-48 | 593-616 | 505-560 |
| 5. A shelf is moved in runs, and not record by record | 444-522 | 541-588 |
| 6. No check of a pointer in front of a page's prefetch | 448-465 | 473-504 |
| 7. Prefetches go sixteen payments at a time | 364-522 | 464-622 |
| 8. Requests are filled in place | 450-479 | 555-614 |

By the medians, a fare went from 1,440 ns to 1,070. **From 6 on these runs cannot tell the rows apart.** 7 was chosen by two profiles, in which the prefetches took 113 and 85 ns against 184 and 146.
Thirty-two at a time took 127 and 117. 4 gains little, as [244](244-what-stalls-the-national-rush-hour.md) found: 1.5 to 1.3 µs over a cluster.

**Wrong guesses.** That a prefetch is free, so that they are best spread evenly. Each seems to wait for its walk of the page tables, and only neighbours overlap that.
And that taking a field's address reads nothing: Go checks the pointer by loading through it, which cost 0.7 µs over a cluster.

Not timed by themselves, with what they took in the cluster's profile: a batch that is one group is no longer decoded to be cut (0.3 µs), a base node's receipts get no keys (0.4),
and replicas and base nodes prefetch the slots of their tables (0.8, of which some remains).

## What is left

SHA-256 itself is now about half of hashing. Adding up each changed page's balances is a check, and stays.
A node decodes each operation three to seven times. A second parser that only skips would save 0.5 µs over a cluster, and was not worth two readings of one format.
