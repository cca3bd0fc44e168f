# N1203: a retry that was told to try again was not fenced

## How it showed

An internal review of the operator's tools saw try 1 get `quota_exceeded`, and try 0 mined 10 s later.

## Cause

`precheck` put the attempt in the log only before a refusal.

## Fix

It does so before any failure, and so does `Submit` before the two faults that depend on the chain: the mandate and the level. Each such retry costs a small entry in the log. A node that cannot reach the log cannot fence: its `unavailable` or `busy` speaks only of that attempt, and the library keeps an earlier attempt's doubt.

## Tests

`TestARetryThatIsOverItsQuotaShutsOutTheAttemptsBeforeIt`.
