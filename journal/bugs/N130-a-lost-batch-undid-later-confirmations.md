# N130: a lost batch came back, and undid confirmations given after the loss

## How it showed

An internal review of the fix of B10 ran `promisecheck -seed 912 -rate 600 -duration 120s -faults sequencer-disks,reorg,deaf-gates`. Promise 15 broke 88 times: payments that were
confirmed about a second after all the sequencer's disks were lost became final some 1,100 positions later. The checker was right. P7 excuses a confirmation that goes with the disks, and these came afterwards.
In a test, one reorg was enough to drop such a payment for good.

## Cause

Batches that the sequencer had sent before the loss are signed, and stay valid. They may wait in a mempool, or with anyone who saw an orphaned block. The rebuilt sequencer confirmed at once,
on top of the batches that it found posted. When a lost batch was mined in the place of its own, it had to rebase. It already waited for that danger after abandoning a batch, but it cannot look at a lost one.

## Fix

When the machine learns of a loss, it notes the number of the next batch that it will seal, the *fence*. Every lost batch that could still be mined is a rival of that one or follows a rival.
The leader answers taps `unavailable` until the header 40 below the tip shows that the inbox has reached the fence. A lost batch that is mined meanwhile is adopted, and moves the fence.

A loss that the sequencer does not learn of has no fence. That is what is left of B10.

## Cost

After most of the sequencer's disks are lost, gates get no confirmation for about 41 blocks more, which is 82 s, and for longer if reorgs keep dropping the fence. A batch that is posted with a stolen key has the same effect.
The leader reads one header a block meanwhile, and since N410 so does each replica. Snapshots have one more number, within format 4.

## Tests

`TestAConfirmationGivenAfterLostDisksSurvivesAReorg` in `internal/sequencer` failed in all four cases without the fix. `TestARestartAndAReorgAreNotTakenForALoss` shows that no other restart waits.
`TestNoCommandGrowsWithTheBacklog` ended with a tap three blocks after lost disks, and now waits 40 more for that.
The same run of `promisecheck` then held 15 in 55,915 checks. Its timing differs each time, so the first test is the better evidence.
