# A stranger with no key and no money can fill every base node's disk

This bug is open.

## How it showed

The review of c93af6f found it.

Copies of posted fares were forced into the queue at 8.7 MB a second, or 754 GB a day. A full disk stops a node, and so in the end every exit. A few hundred empty accounts, or the operator, can do the like.

## Cause

A base node tests a forced request's nonce against a state that is 40 blocks old, forcing is free, and no room is kept back for the way out.

## Fix

None has been tried. A copy of a posted fare should be turned away, and as the disk runs short a block should take only exits, fallbacks and claims. A test with a really full disk has yet to be written.

## Tests

These are expected to fail:

- `TestCopiesOfPostedFaresDoNotFillTheDiskForNothing`, in `internal/base/free_requests_test.go`
