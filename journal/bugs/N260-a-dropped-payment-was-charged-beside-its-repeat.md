# N260: a confirmed payment that was dropped was charged beside its repeat, unless `status` had shown that

## How it showed

An internal review of the clients suspected it, and a test with a scripted gateway bore it out. A payment was confirmed, and the operator then had it as dropped, or knew nothing of it.
The rider paid again without running `status`, and got a new nonce. The payee's copy of the first was then confirmed too.

## Cause

The command line went by the last answer that it had seen. The pages ask again at every poll.

## Fix

Before it signs, the wallet asks the operator again about the confirmed requests that the new one may repeat, leaving out those whose nonce a base node shows as used (`internal/wallet/dropped.go`).
One that is dropped is retracted, so the repeat takes its nonce. So is one that the operator denies, if a base node has shown its nonce unused: the operator also forgets what is final.

## Cost

A payment to a payee who was paid in the last day takes one more call to a base node, and up to 32 at once to the operator. Either one's silence delays it by 3 s.

It guards against an honest operator's setbacks, and only for the newest 32. One who is silent, or goes on saying "confirmed" to the rider, has told her wallet nothing but that she has paid.
To refuse the repeat then would stop every second fare for 40 blocks, and every forced one while the operator is away.

## Tests

`TestAConfirmedPaymentThatIsGoneIsNotChargedBesideItsRepeat` in `test`.
