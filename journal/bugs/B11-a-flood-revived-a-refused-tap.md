# B11: a flood of declined taps revived a refused one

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

Senders with no account share 65,536 traces, by the first two bytes of their keys, and an account takes a copy of its key's when it opens.

Strangers can fill those, and the thief of a gateway's key can fill anyone's. So a trace must not reach far beyond the expiries that wallets set, and yet must cover all that it stands for.
Both hold because the sequencer gives no verdict on a tap that has more than 43,240 blocks to live. It answers `too_early`, which is a *try again*: the gate keeps its attempt, and no copy contradicts anything.
The same rule closes a row of B10.

Earlier versions judged such taps, and cut their expiries short in the traces. That took a second kind of trace and a check of a signature in the machine, and internal reviews still found
a long-lived tap with no account that a flood revived in its last day. All of that is gone. This entry used to say that a limit on a tap's life is no cure, since the refusal for it would have to be
remembered too. That is true of a refusal, and so the answer is none.

## Cost

Up to 240 MB in each replica for the two lists, and 48 bytes for each account for traces. Once any trace exists, each tap takes one more lookup of its sender. The snapshot has all of it, within format 4.

A forgotten refusal's copy gets `too_old`, and not the first code ([N314](N314-a-late-copy-gets-another-reason.md), which added a third list). A flood can get a sound tap refused too: one that a rider signed no later than, and with no higher nonce than, a request of hers that
the flooder holds; or a new account's, if it was signed before the account opened or in the 40 blocks after, or with a shorter life than 43,200 blocks in its first day.
A new signature with a wallet's life, or the forced queue, gets past all that.

A request with a longer life than 43,240 blocks waits at a gate until it has no more, though the queue takes it at once. Like any tap with no verdict, it may be charged by a copy that comes then.
A leader that is over 40 blocks behind the base chain says `too_early` to wallets that take their height from a base node, and used to confirm them.
So when every replica is cut off from a chain that goes on, such fares stop after 80 s, where they went on until the backlog was full. `promisecheck` shows that in its fault `off-chain`.
The benchmark signed its requests to last over two days, and now signs them as a wallet would at block 0, so it refuses a chain that has been idle for half a day or more if the run would not fit.

## Tests

In `internal/sequencer/late_copies_test.go`, all whose names begin with `TestAFlood`. `TestAFloodDoesNotReviveTheTapOfARiderWhoHadNoAccount` asked for `unknown_account` again while it was expected to fail, and now asks for `too_old`.
In `ordering`, `TestNoCopyOfARefusedTapIsExecutedHoweverLittleIsRemembered` and the odd seeds of `TestRandomHistories` run with room for three refusals.
`TestALongLivedTapThatASharedTraceRefusedStaysRefused` is in the first file too. Its tap and the other long-lived ones now have the longest life that gets a verdict.
`TestAFloodBesideHerDoesNotReviveALongLivedTapInItsLastDay` was expected to fail. It now tries lives on both sides of the limit, and requires that no tap is refused and then charged.
