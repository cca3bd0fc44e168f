# 151: How may a busy sender's payments be reordered without voiding any?

**This has been replaced.** The sequencer reads the sender's own window ([513](513-who-waits-for-a-gap.md)).

## The problem

A payment that overtakes others of its sender leaves them in a gap of the account's window. The window holds a fixed number of gaps, and forgets the lowest to make another ([004](004-nonce-window.md)).
What lay in a forgotten gap is `nonce_used` for good. One overload refused 60,657 funded payments so, and serving the newest first ([150](150-where-an-overload-waits.md)) reorders far more.

## Options

Only the last was built. The others fail by argument.

1. **Keep each sender's order in every queue.** Its payments pass through gates and gateways that know nothing of each other, so no queue sees them all.
2. **More gaps.** That is state on the chain for every account, and any number can be outrun.
3. **The sequencer makes the overtaker wait** (be3b34ba). It alone knows that a payment would push a gap out. If a payment has lately run beside that gap, the new one is told to try again.
   One that fills or shortens a gap is never held, so the retries make progress in any order.

## What it costs

A gap that nobody fills holds its sender back for 60 s, or 10 s for an admit, and only once the window is full. A gap of over 4,096 payments counts as a jump and holds nobody, so a sender that draws its orders at random never waits.
The book of live gaps is replicated state, bounded at 262,144 entries, and begins with the new level.

`TestAnOverloadVoidsNoneOfABusySendersPayments` sheds two taps in three and sends them again in any order. `TestGapsThatNobodyFillsHoldASenderOnlyForAWhile` and `TestASenderThatDrawsEachOrderIsNeverHeld` check the cost.
