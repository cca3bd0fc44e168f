# S2: a credited deposit went back

## How it showed

An internal review saw `kestrel status` say `credited`, and after a reorg `observed`.

## Cause

`credited` was only another word for `posted`.

## Fix

The command line says `posted` until the batch is 40 deep. The explorer and the API no longer call a posted deposit credited. It is spendable as early as before.

## Tests

The table of statuses in `internal/wallet/wallet_test.go`, at depths 39 and 40.
On real processes, a reorg of 40 in the very block in which a deposit became `credited` left it so.
