# N1162: a late gate got the backup's standing

## How it showed

An internal review of G1's fix found it on real processes. A gate that reached a restored office after 25 blocks let a debtor ride. A gate that did keep its standing heard of no exit while followers were down.

## Cause

Having caught up was for good, and a gate asks for the standing before it shows its edition. Until the office had caught up, it sent nothing at all.

## Fix

An unknown edition is replaced only once its gate has shown it, and the office has caught up again since. One that nobody shows is replaced after 90 s. Meanwhile gates are told who is exiting or at her limit. A wallet's question about her tickets, which had no such wait, now has the same.
Until some gate returns, nothing can show the restore, and wallets are told the backup's standing.

## Cost

A gate makes one more call in each round that fails.

## Tests

`TestAGateThatReturnsLateKeepsItsStandingAndHearsOfExits`.
