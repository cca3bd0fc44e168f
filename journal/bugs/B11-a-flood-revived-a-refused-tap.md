# B11: a flood of declined taps revived a refused one

This is fixed for every request that Kestrel's wallets sign. One case is left for others.

## How it showed

In the review of c93af6f a rider was told `insufficient_funds`. A stranger with no account had 262,144 taps declined, and she topped up. A paused gateway's copy of her
refused attempt then charged her, and when she showed the fare again she was told `already_used`.

## Cause

The sequencer kept the last 262,144 refusals of everyone in one list, and a refusal costs nothing.

## Fix

It now also keeps the last four refusals of each of the 262,144 accounts that were declined most lately. Only her own signed requests replace a rider's, and to push her out
takes the keys of that many open accounts. The common list stays, so nothing is forgotten sooner than before. Evicting from whoever holds most was rejected:
once the list is full of single refusals, as it is after some weeks, it would forget a rider's first refusal at her second.

That left a tap refused as `unknown_account` or for its nonce, and one whose sender had been declined four times since. New keys and copies of posted payments are free, so no memory holds them all.
So a refusal that leaves both lists now leaves a *trace* with its sender's account: four bits in a Bloom filter of 64, and the highest nonce and expiry of all that it stands for.
A tap with an unused nonce that a trace covers is not executed, and is refused with a new code, `too_old`. A trace covers every tap that went into it, so the error is now on the safe side.
The filter lets the same bytes pass with a new attempt when there has been no flood in her name. The nonce and the expiry let her next request pass when there has. A trace starts afresh once all of it has expired.

Senders with no account share 65,536 traces, by the first two bytes of their keys. An account takes a copy of its key's when it opens, at height H. Strangers can fill those, so the copy
covers only expiries up to H + 43,264: what a wallet signed before the account opened, even if the leader was 64 blocks behind it.

An internal review of the fix found two faults in that. There was no margin for a leader that lags. And a tap with a longer life was revived by any flood, even one that never touched its bucket,
because its expiry was always cut short. Such a tap now also leaves a *lasting* trace with its true expiry, which an account takes over whole. Strangers can fill that for ever, so it judges only a tap that
still has longer to live than any wallet's, or that has exactly the trace's expiry. The first kind of tap ages out of it, so its `too_old` is remembered, and later goes into the account's own trace.

The first version let the thief of a gateway's key shut any account out for ever, with forgeries that never expire. So an expiry beyond what wallets set counts only once the machine
has verified one such request of that account, which is the only signature that it checks on the way to an answer.

## What is left

A long-lived tap that had no account is still revived if a refusal with a later expiry has gone into the same lasting trace, be it a stranger's or her own, and its copy comes in the last 43,264 blocks of its life.
It then has the expiry of a fare that a wallet signs at that moment, and to refuse both would let one flood shut wallets' new accounts out for ever. We chose to keep those accounts working.
A tap that was signed to last two days is in danger only from a copy that is nearly a day late.

This entry used to name a limit on a tap's life as a cure. It is none: a tap that is refused for expiring too late comes within the limit as it ages, so that refusal has to be remembered too, and is just as free.
It would also refuse the benchmark's fares, which last over two days. A mark from the gate of when a tap was first sent would be a cure. It changes what every gate sends, and was not built.

## Cost

Up to 240 MB in each replica for the two lists, and 72 bytes for each account for traces. Once any trace exists, each tap takes one more lookup of its sender, and two once there is a lasting one. The snapshot has all of it, within format 4.

A forgotten refusal's copy gets `too_old`, and not the first code. A flood can get a sound tap refused too: one that a rider signed no later than, and with no higher nonce than, a request of hers that
the flooder holds; or a new account's, if it was signed before the account opened or in the 64 blocks after, or with a shorter life than 43,200 blocks in its first day.
A flood can also keep out, for good, those of a new account's taps that have a longer life than a wallet's. A new signature with a wallet's life, or the forced queue, gets past all that.

## Tests

In `internal/sequencer/late_copies_test.go`, all whose names begin with `TestAFlood`. `TestAFloodDoesNotReviveTheTapOfARiderWhoHadNoAccount` asked for `unknown_account` again while it was expected to fail, and now asks for `too_old`.
In `ordering`, `TestNoCopyOfARefusedTapIsExecutedHoweverLittleIsRemembered` and the odd seeds of `TestRandomHistories` run with room for three refusals.
`TestALongLivedTapThatASharedTraceRefusedStaysRefused` is in the first file too. `TestAFloodDoesNotShutOutARiderWhoSignsOnceHerAccountIsOpen` waits 64 blocks longer since there is a margin.
`TestAFloodBesideHerDoesNotReviveALongLivedTapInItsLastDay` is expected to fail.
