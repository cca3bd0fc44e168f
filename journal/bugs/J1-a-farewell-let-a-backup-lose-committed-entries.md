# J1: a farewell let a backup lose committed entries

## How it showed

[Decision 158](../decisions/158-a-restart-while-a-member-is-dead.md) and an internal review had reasoned two ways. On real processes the first lost a mined transfer at the first try, in ten seconds:
the keeper is frozen, retired and excused; the member commits, and comes back on the backup of its stop with its old `cluster.json`; the keeper wakes.

In the second nobody is retired, and the member's clock is set back. That gave two leaders on real cores. It was not run as processes, whose clocks are the machine's.

## Cause

An excuse or vouch did not wait out a retired machine, though a restore can list it again. And a keeper expired a farewell only by ticks, which a frozen one does not count.

## Fix

They wait for any member, and an empty disk that knows of none waits for any machine. A keeper also reads its own clock each time that it shows a farewell, and counts from when it was asked to keep one. So no time in a socket is missed.

## Cost

An excuse or vouch takes up to 75 s for a retired machine too.

## What is left

The second way still works if the clocks of both machines are set back to that minute. The two then see exactly what they would after a quick clean restart. That is [N1362](N1362-two-clocks-set-back-revive-a-farewell.md).

## Tests

`TestARetiredKeeperIsWaitedOutToo` and `TestAFarewellExpiresThoughItsKeeperIsFrozenAndTheClockIsSetBack`.
