# N110: an admit's number got a collect of a final payment refused

## How it showed

An internal review of N50's fix admitted a final fare with some attempt, and was told `spent`. A collect with the same attempt was `spent` too, where one with another was confirmed.
`client.Gate` draws a new number for each collect, so only a gate that keeps the tap's attempt was exposed.

## Cause

As in N50, a remembered refusal was repeated whatever the purpose of the copy. That fix covered only a collect followed by an admit.

## Fix

A collect that meets a remembered `spent` is answered as any collect with a used nonce is: with its position if the sequencer still has it, and otherwise with `nonce_used`, which a gateway takes to a follower. It is not executed.

## Cost

None.

## Tests

`TestAnAdmitsNumberDoesNotGetACollectOfAFinalPaymentRefused`, in `internal/sequencer`.
