# N253: after ten forced payments, a rider far from the base nodes could not pay that payee

## How it showed

An internal review of the clients forced ten fares, which all became final, and added 300 ms to each call to a base node. Every `pay` to that payee then ended with `unavailable`, however often it was tried.
A later review found that five fares had come to be enough.

## Cause

[N92](N92-a-failed-forced-payment-was-charged-beside-its-repeat.md) has the wallet ask how each forced request went. It made all those calls in turn within one limit of 3 s, and kept nothing unless all were answered.
The wait for a forced request had the same fault, with 30 s.

## Fix

Each call has the limit to itself, and what has been answered is written down even if a later call is not. A request that is shown to have succeeded is never asked about again.

The pages make these calls at once.

## Cost

The first such payment takes two round trips for each forced one. A silent base node still costs 3 s, since the first silence ends the look.

## Tests

`TestARiderFarFromTheBaseNodesPaysAfterManyForcedPayments` in `test`.
