# N1412: a payment that the wallet took for dead ran after all

## How it showed

In an internal review of the wallet, a payment was confirmed and not posted, and the operator stayed away until long after its expiry. The rider paid the bill in base money.
The operator came back, and ran the first payment too: 14.00 for 7.00. No release had this.

## Cause

An attempt at [J7](J7-a-long-outage-drops-fares-and-strands-the-operator.md) kept a rebase's clock below the expiry of a confirmed payment. Wallets take a request for dead D + 64 blocks after its expiry.

## Fix

The attempt is undone, since released wallets assume the same. A rebase holds the clock back only for a waiting entry, whose last call shuts the batch out in time.

## Cost

J7 stays open on an idle chain too.

## Test

`TestARebaseRunsNothingLongAfterItsExpiry`.
