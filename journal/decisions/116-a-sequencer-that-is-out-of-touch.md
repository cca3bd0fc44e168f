# 116: What may a sequencer say when a fallback may have run unseen?

**This has been replaced.** A refusal is true whatever has run unseen ([511](511-where-is-a-verdict-made.md)), and the float backs confirmations ([512](512-how-much-may-the-float-promise.md)).

## The problem

A leader that hears nothing cannot tell a stopped base chain from one that is out of its reach. We had chosen to go on confirming ([054](054-confirming-after-an-outage.md)), and then patched the answers that this made wrong.
[N473](../bugs/N473-a-sequencer-that-was-cut-off-refused-a-final-payment.md)'s patch left stale balances (N480), and brought N482, N530 and N531.
An internal review then had a cut-off leader open a gate for 1000.00 on a final balance of 4.99, and decline a fare that a final balance covered, in 3 runs of 3.

## What to say

| Option | |
| --- | --- |
| Confirm, and mark balances with the height that they are true at | Mends N480 by definition. The gate still opens for money that is gone |
| Turn every group of taps away, as the other pauses do | Three lines. But a gate whose answer was lost never learns that it charged the rider, and a final payment is not confirmed again, against promise 27 |
| A new kind of log entry, under which the machine judges nothing new | The last release halts at it, so a group that is being upgraded would keep the wrong answers |
| **Put no tap in the log, and read the answers off the machine** | Chosen |

Only the last was built. The leader proposes an empty group, which every release applies as nothing. Once that is applied, so is whatever any leader proposed before, and `Machine.Recall` looks each attempt up.
It changes nothing, which a test checks on the snapshot's bytes. N473 had argued that the choice must be in the log. That was so only because the leader went on executing.

A collect still goes to a follower, since the queue may have paid it. We first meant to drop that lookup, which would have ended N482 at once. But promise 27 wants such a payment confirmed, and a test holds it to that.
So the sequencer says `unavailable`, which an older gateway already takes to a follower, and adds what to answer if it is not final:

| The sequencer has | Unless it is final |
| --- | --- |
| its nonce unused | `unavailable`, within 1 s |
| that try declined | `declined` |
| its nonce used | `outcome_unknown`: this very attempt may have paid |

`nonce_used` would be wrong for the last. A rebase can free that nonce, and the refusal would be on no record.

## When to say it

The count began when a header was read, and a header can wait in a socket (N530). It now begins when a question was *asked*. A base node answers for its tip only after a read index, so the answer is the word of a majority, and later than the question.
Go's monotonic clock may stop in a suspend, and the wall clock can be set back, so the greater of the two counts. A wall clock that jumps forward costs one block time.

The likeliest long outage is not one of all base nodes. It is one member dead and another restarted, which waits for it. Then nobody can name a tip, though most nodes run.
So after 12 block times a replica asks each base node how long ago it last saw a block, which the last release reports too. Every block needs a majority, so time that most of them vouch for is taken off the count.
They must be most of the listed nodes, and most of the members as each of them knows those. One that has committed entries still to apply is no witness. The time that a restarted node was down stays on the count.

## What it costs

With most base nodes out of reach, gates shut after D − 128 block times, less up to four: 26 minutes by default. At the peak the backlog is full after three.
The tap's path takes two more locks for each group, and nothing more for each tap. We did not measure that.

A decline from before the silence is repeated during it. If that request was also forced, a fallback paid it after a top-up, and no follower can say so, the repeat is out of date.
That is P7's exception for a decline that is not final, and the alternative is to take back a verdict.
