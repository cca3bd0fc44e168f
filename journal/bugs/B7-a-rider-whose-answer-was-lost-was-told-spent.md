# A rider whose answer is lost until finality has paid, and is told `spent`

This bug is open.

## How it showed

A gate lost the answer to a tap for three minutes. When it sent the same attempt again, the fare had been paid and the gate stayed shut.

## Cause

The sequencer forgets which attempt admitted a payment once that payment is final.

## Fix

None has been tried. It should keep a short hash of each final payment and its attempt, in a replicated ring that holds at least ten minutes.

## Tests

These are expected to fail:

- `TestTheAttemptThatPaidOpensAfterAnOutageOfThreeMinutes`, in `internal/sequencer/denials_test.go`
