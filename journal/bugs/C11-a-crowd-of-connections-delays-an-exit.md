# A crowd of connections delays an exit

This bug is open.

## How it showed

The review of c93af6f found it.

Against thousands of addresses an exit took up to 23 s to be queued, and P9 was reworded to allow that. Unread answers also cut off one that was being read.

## Cause

While every connection is younger than 10 s, a newcomer is refused. Unread answers are evicted by size, and not by progress.

## Fix

None has been tried. A newcomer should always displace the oldest, with nodes spared, and P9 should then get its old wording back.

## Tests

These are expected to fail:

- `TestACrowdOfConnectionsCannotDelayAnExit`, in `test/attack_crowd_test.go`
- `TestUnreadAnswersCannotCutOffOneThatIsRead`, in `test/attack_crowd_test.go`
