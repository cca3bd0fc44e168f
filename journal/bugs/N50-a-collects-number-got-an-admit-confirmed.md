# N50: a collect's number got an admit of any final payment confirmed

## How it showed

An internal review of the sequencer's refusals, made for B7, found it by reading, and a test of the machine bore it out. Someone collects a final payment with an attempt of her choice,
and then admits it with the same. The sequencer answered `nonce_used`, on which a gateway asks a follower and confirms. A gate that draws its own attempts was not exposed, but P11 was false.

## Cause

A refusal is remembered by ID and attempt, and was repeated whatever the purpose of the copy.

## Fix

An admit that meets a remembered `nonce_used` is answered as any admit with a used nonce is.

## Cost

None.

## Tests

`TestACollectsNumberDoesNotGetAnAdmitOfAFinalPaymentConfirmed`, in `internal/sequencer`.
