# N336: a follower gave new wallets only dead base nodes

## How it showed

An internal review of the operator's tools replaced all three base machines. The follower's `/config.json` still listed only the old ones, and after a restart it listed those first. A wallet and its backup keep that list.

## Cause

The list was made once, at the start, of every base node in the cluster file.

## Fix

It is made from the cluster file as it now is, without the retired. A list from `--base` or `--public-base` stays as it was given. A wallet still keeps the addresses that it first got.

## Cost

A follower reads its cluster file up to once a second.

## Tests

`TestAFollowerGivesWalletsTheBaseNodesThatServeNow`, in `test`.
