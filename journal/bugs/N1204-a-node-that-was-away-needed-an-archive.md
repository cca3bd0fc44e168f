# N1204: a node that had been away needed an archive for exits

## How it showed

An internal review of the operator's tools stopped a base node while its peers pruned, and started it with no archive in reach. It took an exit, and then said `unavailable` to `GetExit`. It refused the first forced request of an account that a deposit had opened.

## Cause

A seam was closed only by whole blocks. A deposit sets `ForcedTurn`, which was taken to mean that the account had forced something.

## Fix

`store.linker` follows the headers, which peers keep, before any block is fetched. A node asks its index only about an account that has used its allowance. `mayBeForgotten` is unchanged, since replicas must agree on it. An account that has forced before is still sent to another node: only the skipped blocks can tell whether its request is a copy.

## Tests

`TestANodeThatWasAwayServesTheWayOutWithNoArchive`.
