# 075: How does the sequencer know which gate a fare has opened?

**This holds in part.** The attempt holds. It is now kept in the batch, and looked up once that is final ([511](511-where-is-a-verdict-made.md)).

## The problem

A confirmation said only that a payment had taken effect, and was given to whoever sent its bytes. Those are in every block. One copied fare opened five gates (S9).
A gate cannot mend this alone: it does not know what other gates have seen, and it must be able to ask twice, since an answer can be lost.

## The rule

A tap already had an attempt, a random number that its retries share. The sequencer now keeps it beside each unfinal ID, and confirms an admit only to that attempt.
These choices were argued, not measured:

- **A collect or the queue stores no attempt,** rather than the collect's own. Those bytes are public or have been through a back office, so nothing may open on them.
- **A used nonce with no remembered ID is `spent`,** also when another unfinal request used it. Telling the two apart takes a follower, and either way the gate stays shut.
- **An admit with attempt 0 is refused.** If the gateway drew one, the gate's retry through another gateway would be turned away with the fare paid.
- **A dropped payment keeps its attempt.** P11 allows P7's exceptions, so it could have started afresh. But its gate has opened, and a top-up would have let the same bytes open a second.
  The price is that a dropped payment which was only collected opens no gate either, though it is unpaid.
- **Bytes that wait in the queue are not refused.** The sequencer reads only blocks that no reorg can reach, so they would be public for 40 blocks before it could know of them.
  They open one gate at most. Only a proof that the presenter holds the key can close this. [B6](../bugs/B6-a-fare-copied-from-the-queue-opened-a-gate.md) later added one.

## How do attempts get through a rebase?

A rebase cuts the table of IDs back, and a payment can then return in four ways: run again, in an adopted batch, through the queue, or by a tap after a drop. Three ways to find its attempt were built.
The figures are from `BenchmarkRebase`, six million payments, three runs of each in turn on 16 shared cores with a load average of 80 and more. Only their ratios mean anything.

| | Seconds | Allocated |
| --- | --- | --- |
| Before, with no attempts | 9.6, 12.6, 12.8 | 1,893 MB |
| Copy them into a map ("ordering: look up a rebase's attempts in a map") | 22.0, 24.5, 25.3 | 2,354 MB |
| Set the old table aside, and search it | 16.8, 21.3, 25.8 | 1,951 MB |
| The same, but first try the entry after the last one found. **Chosen** | 10.9, 12.3, 12.5 | 1,951 MB |

The third row is the fourth with one condition removed. The map also makes one command as long as the tail, which entry 053 had got rid of.
Carrying the attempts beside the abandoned operations was rejected on paper: adopted batches and the queue come first, so their entries would have to be
changed afterwards, while a snapshot may be reading them.

## What it costs a tap

An entry grows from 48 bytes to 56, a tap in the log by one byte, and a snapshot by up to ten bytes for each unfinal payment. `BenchmarkOrder`, five runs in turn on the same
busy machine, took 1,378 to 1,650 ns a tap before (median 1,602) and 1,455 to 1,815 with admits (median 1,623).

## What went wrong

The simulation's first 400 seeds had two failures: `already_used` for a payment's only attempt. The fault was in its own book. The hostile crowd replays riders' bytes into the queue,
and that was not counted as a presentation. With it counted, the same two histories pass.
