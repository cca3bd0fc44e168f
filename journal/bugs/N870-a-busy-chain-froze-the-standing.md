# N870: On a busy chain the office could not read which balances had changed

## How it showed

In the first run of `promisecheck` with an overload since the office began to read only changes (seed 8701), the office was stuck at reading the balances for 214 s, and promise 56 broke.
Meanwhile no new account gains standing, and no emptied one loses it. It came back only when it had fallen so far behind that it read every account.

## Cause

A follower's page has up to 65,535 changed accounts, each an index and a balance. The client takes 81,920 fields from a follower, and counted each of those numbers as one.
So it refused any page of over 40,960 accounts, and asked for the same page again. That takes some 20,000 payments to changing payees, a second of a city's peak. The office's own tests and its bench stand in for the client.

## Fix

Four packed numbers count as one field, since each takes eight bytes where a message takes 200.

## Test

`TestTheLongestHonestAnswersAreTaken` has the longest page of changes.
