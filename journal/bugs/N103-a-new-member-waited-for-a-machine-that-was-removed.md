# N103: A new member waited for ever for a machine that had been removed

## How it showed

An internal review of the operator's tools used `remove` and `add` in place of `replace`. Both succeeded, and the new node went on waiting for the removed one to answer its poll. The group was left on two machines.

## Cause

A poll asked only those who had not answered the round, so a node that waited for one member never heard from the others again.

## Fix

Once in an election timeout it asks those too. If a recovered peer tells of a newer membership, the poll or re-poll begins afresh with that. Nothing else in a second answer counts.

For a retired member that still runs, `replace` advised adding first, which `add` refuses while the new node waits for that member. It now advises stopping it, or removing first.

## Cost

A few more messages while a node waits. No format changed.

## Tests

`TestAWaitForAMemberEndsWhenThatIsRemoved` on the core, and `TestWhatReplaceAdvisesForARetiredMemberThatStillRunsWorks` on real processes.
