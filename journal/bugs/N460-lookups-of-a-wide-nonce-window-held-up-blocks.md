# N460: lookups of an account with many nonce gaps held up blocks

## How it showed

An internal review of this round's changes, which had not seen the list of bugs, gave one base account 1,024 gaps, for 10.24 in fees. From one address it then asked three base nodes for that account, 16,384 times a call.
On a very busy machine they made 2 to 6 of 12 blocks, and exits waited up to 34 s. The same flood about an account with no gaps cost no block. That breaks P9.

## Cause

The fix for C10 changes wide windows in place, so `Table.Nonces` came to return a copy. `Bridge.Account` called it for the next nonce alone, which made 256 MiB of copying in a call, under the tip's lock.

## Fix

`Table.Next` copies nothing. The sequencer had two such callers, for each tap that matched a trace and each drop, and they now use `Unused`. The other callers need the gaps, for a hash or a proof.
With the first change alone, the review's attack cost no block, and the slowest exit took 2.1 s.

## Cost

None.

## Tests

`TestAWideNonceWindowCostsALookupNothing`, in `internal/rules/bridge`. The sequencer's two changes alter no result, and have no test of their own.
