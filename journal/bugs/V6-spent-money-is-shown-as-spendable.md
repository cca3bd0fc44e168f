# V6: spent money is shown as spendable

Open. No fix has been tried.

## How it showed

An internal review stopped the operator, and saw the balance rise. A waiting fare, and a withdrawal from before an exit, each took part of a later top-up.

## Cause

With no operator or follower, the balance is a base node's older one. The other cases have not been traced.

## Tests

A marked test in `web/test/whereabouts.test.ts` shows the balance.
