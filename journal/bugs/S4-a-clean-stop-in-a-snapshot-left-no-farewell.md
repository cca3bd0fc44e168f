# S4: a clean stop during a snapshot left no farewell

## How it showed

An internal review of the base chain restarted a node while it saved a snapshot, with another member dead. The node ended with status 0, logged nothing, and then waited for the dead member. No block was made, so nobody could exit.

## Cause

`Run` turned the end of its context into `ErrStopped` on another goroutine. The base machine watches the same context, so its snapshot could fail first, with `context canceled`. That became the cause of the stop, and only `ErrStopped` led to a farewell. A restore, or the export of a snapshot to a peer, could do the same.

## Fix

Every cause goes through `Node.stop`, which counts the owner's request as first from the moment that it is made. It does not look at the error, so no worker has to wrap one rightly. This is the order that won the race nearly always, so no new state can say a farewell.
Every stop that leaves no farewell logs why.

## Tests

`TestAStopThatTheMachineHearsOfFirstStillSaysFarewell` makes the losing order certain, with a context whose watchers are never told.
