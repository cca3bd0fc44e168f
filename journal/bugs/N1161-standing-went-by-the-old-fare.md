# N1161: standing went by the old fare

## How it showed

An internal review of the office suspected it by reading, and a unit test showed it. After the fare rose with no follower, a rider who could not pay it was in good standing.

## Cause

The office stores how many fares each balance covers, and not the balance.

## Fix

Those counts are converted, rounded down, in the change that stores the new terms.

## Cost

A rider with under two fares may lack standing until her balance is read again.

## Tests

`TestAHigherFareCountsWithNoFollower`.
