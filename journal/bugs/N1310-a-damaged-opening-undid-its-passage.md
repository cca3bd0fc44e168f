# N1310: a damaged opening undid its passage

## How it showed

An internal review of the gate found it on real processes. One bit was flipped in an `Opened` record. The ticket opened that gate again, or else the office refunded the ride.

## Cause

The gate and the office both ignored a `Passed` whose opening they lacked.

## Fix

Both believe it. The books list the ride at the first record that they have of its payment. In an outage the opening is the only record with the payment, so that ride goes unbilled, and another try of its order can open the gate. Damage to `Passed` itself still loses the passage, as a power cut does (N661).

## Tests

`TestAPassageOutlivesDamageToTheRecordsBeforeIt` and `TestAPassageCountsThoughItsOpeningIsDamaged`.
