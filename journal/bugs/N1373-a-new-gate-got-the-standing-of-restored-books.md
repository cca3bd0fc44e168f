# N1373: a new gate got the standing of restored books

## How it showed

An internal review found it on real processes. The office had lost its books, and waited for a silent gate. That gate's debtor rode at risk at one that was set up meanwhile.

## Cause

Only a gate that named an edition was made to wait for whole books. One that had none was sent the standing.

## Fix

Both wait, by one test. A waiting gate used the same question to learn who has lost standing, and now has one of its own.

## Cost

A gate that is set up in that wait opens for nobody at risk until it ends.

## Tests

`TestANewGateGetsNoStandingWhileRestoredBooksWaitForASilentOne`.
