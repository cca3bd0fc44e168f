# N1163: fares lapsed with no base node

## How it showed

An internal review of the office found it. A funded fare became a debt, though the office reached the operator.

## Cause

The office learnt the height only from base nodes, so nothing came due.

## Fix

While none answers, it asks the operator how late it is, and uses that only to collect. If it has fares to collect and no gateway, `status` says so until it has one.

## Tests

`TestFaresAreCollectedWithNoBaseNode`.
