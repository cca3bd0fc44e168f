# A fare copied from the forced queue opened a gate for a stranger

## How it showed

The review of c93af6f read a payment that waited in the queue, or had failed there, and showed it at a gate. The gate opened, and the rider paid.
In `promisecheck` that needed no fault (promise 21). A fare copied from a batch did the same once the sequencer's disks were lost (promise 20).

## Cause

A gate asked for nothing but the signed payment, and the queue makes those bytes public before they have taken effect.

## Fix

An admit takes a *ticket*: the payment, and then the payer's signature of `"kestrel admit "` and its ID (protocol 14.1). The gateway checks both signatures of every admit,
in a group or alone, before the sequencer hears of it. The proof is no part of what the sequencer is sent, so it cannot be logged or posted, and the chain's rules have not changed.

- **The proof follows the request in the same field.** An old gateway would ignore a new field, and admit a copy that a new gate had passed on. It refuses 251 bytes.
- **There are two new codes,** `no_payer_proof` and `bad_payer_proof`. The gateway gives them by itself, alike before and after the payment is made, and nothing remembers them.
- **A gate keeps its attempt after them.** Otherwise a stranger with a copy would make it forget the attempt of a rider who had paid and got no verdict.
- **A collect takes a ticket too,** since a gate collects with what it was shown. `kestrel send` and `kestrel reorg --inject` cut the proof off first.

A ticket names no gate, so whoever its payer has shown it to can still use it. A stranger can still collect a copied payment, as the queue would.

## Cost

A tap is 64 bytes longer, so five fill a packet where six did. Gates, phones and gateways must be upgraded together: any mixture refuses every admit, and charges nobody.
`pay --sign-only` prints a ticket, which a base node does not take.

A gateway checks two signatures for an admit. `BenchmarkVerifyingATap` gave these, in µs a tap on one core of a busy AMD EPYC, three runs each:

| Taps in a group | One signature | With the proof |
| --- | --- | --- |
| 1 | 51, 50, 50 | 76, 86, 85 |
| 8 | 29, 29, 28 | 42, 41, 42 |
| 256 | 16, 15, 16 | 32, 29, 29 |

At 30,000 payments a second, 13 µs more is 0.4 of a core among all the gateways. `bench` signs the proofs ahead with the rest, and holds 64 bytes more for each row.

In a whole cluster at that rate it was more: the gateways' CPU rose from 95 to 121 µs a payment, or 0.8 of a core. That is [with all the other fixes](../README.md#bugs) of the time.

## Tests

- `TestAPaymentCopiedFromTheQueueOpensNoGate` and `TestAFareCopiedFromTheQueueOpensNoGate`, which showed the bug.
- `TestNoAdmitIsPassedOnWithoutItsPayersProof`, for both ways of verifying, and `TestAnAdmitWithoutItsPayersProofChangesNothing`, for repeats with the attempt that paid.
- `TestTheExampleGateOpensOnceForATornTap` has a stranger come between a torn tap and its payer's return.
- `TestATicketThatIsSentOnLeavesItsProofBehind`, and the vectors' `tickets`, which `lab/checker` checks with its own Ed25519.
- In `promisecheck` the only verdict on a stranger's copy may be one of the two codes, and her taps no longer excuse an answer to anyone else.
  The simulation has no gateway, and puts its admits and a copy of each forced payment through the same check.
