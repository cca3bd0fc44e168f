# N891: one pruned receipt stopped a watch for ever

## How it showed

The same list as for [N890](N890-an-operator-could-not-return-after-longer-than-keep.md). It takes a follower that keeps more than the base nodes do, as in the manual's own example.

## Cause

Wallets check a follower's receipts at a base node, many in a call, and a node refuses the whole call if one is pruned. `kestrel watch` took that for silence, and asked again without end, so it never showed a later payment as final.
A page of history with one old line had none verified, and `kestrel status` of an old forced request failed. The web client did not even know the code, and failed the page.

## Fix

Both clients bisect for the oldest receipt that is kept, and treat those before it as missing, which they already show as unverified. The web client asks the other nodes first, as the Go client does.

## Cost

Up to nine more calls to each node, for a call that was refused.

## Tests

`TestAnOperatorAndAWatcherComeBackAfterLongerThanBaseNodesKeep`, in `test`, and `web/test/pruned.test.ts`.
