# J2: the queue pays a try whose decline a rebase undid

## How it showed

The simulation found it, and an internal review showed it on real processes.

## Cause

A rebase puts a top-up ahead of a decline that is not final. The try would then succeed, so no batch can record its failure.

## What is left

The sequencer gives no verdict on such a try, and never says `declined` again: real processes show that, and the simulation no longer dates a repeated refusal by the first.

The first decline can still be overturned. Once a fallback has credited the top-up, the inbox takes no batch that runs the try ahead of it, and no batch can void a funded try.
Only a decline that waits for its batch to be fixed would last, and a rider with no money would then stand at the gate for 80 s. That was not built.

## A second look

That argument does not cover a decline that is given during the outage, for up to 26 minutes. A leader that has had no word of the base chain for 16 blocks now gives no verdict in its place. It still posts the decline, and tells it once it is back.
On real processes, a try that came 2.5 s into a cut was declined and then charged, and is now told `busy`. The cost is that an overdraft has no verdict while the base chain is out of reach.

The rest stands. If the operator vanishes just after a decline, the chain is the same as if the try had never been sent, and P3 then demands that the queue runs it. A cut that began a moment before looks no different, short of a call to the base chain for every decline.
That would shorten the window and not close it, so it was not built.

A rebase no longer undoes a decline by its own choice. It keeps it ahead of any top-up that no fallback has run ([410](../decisions/410-which-entries-go-first-in-a-rebase.md)).

## Tests

`TestALeaderThatIsCutOffGivesNoRefusalThatTheQueueCouldOverturn`, `TestARebaseOverturnsNoVerdictForAnEntryThatStillWaits`, `TestADeclineOutlivesARebaseThatPutsATopUpFirst`, and the marked `TestTheQueueDoesNotPayATryWhoseDeclineARebaseUndid`.

## On version 5

On version 5, the refusal is a void, which no top-up undoes (`TestACutOffLeaderConfirmsOnlyWhatTheFloatGuarantees`).

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)). Its counterpart is `TestADeclineOutlivesAnOutageThatPutsATopUpFirst`.
