# N482: in a long base outage, unpaid collects spoil the lookup of resends (open)

## How it showed

An internal review of [N473](N473-a-sequencer-that-was-cut-off-refused-a-final-payment.md)'s fix killed the base nodes, and waited for its rule to begin. Beside 20 overdrawn collects a second,
3 resends of a final payment in 80 were confirmed. Before that fix all were. The others get `outcome_unknown`, and admits are not affected.

## Cause

A sequencer that is out of date gives both kinds the same answer, so a gateway asks a follower about them in one call. A follower that has lost the base chain refuses a whole call for one request that is not final.

## Fix

We tried separate calls for the taps that the sequencer was out of date for. That changed nothing, since the resends are among them. N473's fix stays, as a wrong refusal is worse.

Left to try: have the sequencer say which of them have a used nonce, or have a follower answer for the final ones alone. Each changes a protocol.

## Cost

None, as nothing has changed.

## Tests

`TestCollectsThatMayBeUnpaidDoNotSpoilTheLookupOfAResend`, in `internal/gateway`, is expected to fail.
