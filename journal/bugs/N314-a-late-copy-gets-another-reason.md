# N314: after a flood, a declined tap's copy is declined for another reason

It cannot be fixed in bounded memory, and is a known issue. An internal review reran the case that showed it. Riders with up to three later declines of their own now keep their reason, and 17 copies of others still got `too_old`.

## How it showed

The promise check had one account get 262,144 attempts declined. Each of 40 late copies of taps that had been told `unknown_account` was told `too_old` once its account had opened, which breaks promises 24 and 28.
Nobody was charged, and each rider's next fare was confirmed.

## Cause

B11's fix kept each account's last four refusals, but left out `unknown_account`, `nonce_used` and `spent`. Anyone's flood pushed those out, and left only a trace, which has no reason.

## Fix

Those three are now kept by sender too: the last four of each of 65,536 senders, in a list of their own, so that free keys push out no account's other refusals. A flood from one sender, or from thousands, costs nobody else her reason.

## What is left, and why

A copy still gets `too_old` once 262,144 other taps have been declined, and either four more of the kind in her name or those of 65,536 other senders (262,144 open accounts, for the other reasons).

No bounded memory can do better than move those numbers. Take N keys with no account, each with one signed fare and an attempt, and present any subset of those taps. Each must be told `unknown_account`. Then open any one
of the accounts, and present its tap. If it was in the subset, promise 28 demands `unknown_account`. If not, promise 24 demands a confirmation. So the sequencer must tell all 2^N subsets apart, which takes N bits, for as long as the fares
live. Keys and refusals cost nothing, so only the rate of taps bounds N. The same holds of N attempts of one overdraft, followed by a top-up.

That rate does make it finite: at 30,000 a second for a tap's life of a day, 2.6 billion refusals, and 8 bytes or more for each to tell random attempts apart. That is over 20 GB in each replica and each snapshot, which anyone could have filled for nothing.

Two ways round it were considered, and not built:

- **A reason in the trace.** A trace also covers some taps that were never declined. A rider with money would be told to top up, where `too_old` tells her phone to sign again. That keeps promise 28 by breaking 24 worse.
- **No verdict once the memory is full.** It keeps both, but a stranger could then leave every declined rider with no answer for a day, and any copy of her tap could charge her after she had walked away.

## Cost

Up to 45 MB more in each replica, by arithmetic, and one more lookup for each tap. The snapshot has the list, within format 4.

## Tests

`TestALateCopyKeepsItsReasonThroughAFlood` and `TestALateCopyOfATapRefusedForItsNonceKeepsItsReasonThroughAFlood`, in `internal/sequencer`. `TestALateCopyKeepsItsReasonThroughAFloodOfKeys` was expected to fail.
The flood in B11's tests now has 65,536 keys as well, so that they still reach the traces. What they expect has not changed.

## Restated with orders

A try's decline is now posted, and an account's opening closes its older orders, so neither needs any memory ([decision 111](../decisions/111-declines-and-drops-on-the-chain.md)).
The promise is that a copy is never charged, and no longer that it hears the first reason. `TestALateCopyIsNeverChargedAfterAFloodOfKeys` takes the place of the test that could never pass.
It keeps the flood, and adds an overdraft, empty disks and the queue. `unknown_payee`, a closed order and plain nonces still use the old memory.

## A second look

The argument needs the first reason to have become false. While it is true, it takes no memory, and a tap that matches a trace now hears it: `TestAForgottenRefusalKeepsItsReasonWhileThatIsTrue`.
After a top-up the argument stands, and promise 90 is broken for a plain nonce. `TestAForgottenRefusalKeepsItsReasonAfterATopUp` is marked.

An internal review also saw a copy told `spent`, once later payments had pushed its nonce out of her window. The sequencer cannot tell that from a payment that the queue made and that is final,
for which the first reason would be a wrong answer ([N1100](N1100-a-refusal-of-one-attempt-does-not-bind-the-queue.md)). `TestARefusalKeepsItsReasonOnceItsNonceIsUsed` is marked.

We then had a refusal keep its reason once its nonce is used, unless the machine holds the payment. The marked test of that case passed, and so did the tests of lasting refusals.
But a fare that the queue had paid, and that was final, was then told `insufficient_funds`, so she would pay again. It was undone, and `TestARefusalLosesItsReasonOnceTheQueuesPaymentIsFinal` keeps the history.

## On version 5

On version 5, no refusal is kept in memory, so no flood changes one. A copy hears the reason while that holds, and `declined` otherwise.

Its marked test went with the sequencer of version 4 ([600](../decisions/600-how-does-the-old-sequencer-go.md)). Its counterpart is `TestACopyOfARefusedTapIsRefusedUnderAnyAttempt`.
