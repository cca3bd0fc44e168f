# B11: a flood of declined taps revived a refused one

This is partly fixed.

## How it showed

A rider was told `insufficient_funds`. A stranger with no account had 262,144 taps declined, and she topped up. A paused gateway's copy of her
refused attempt then charged her, and when she showed the fare again she was told `already_used`.

## Cause

The sequencer kept the last 262,144 refusals of everyone in one list, and a refusal costs nothing.

## Fix

It now also keeps the last four refusals of each of the 262,144 accounts that were declined most lately. Only her own signed requests replace a rider's, and to push her out
takes the keys of that many open accounts. The common list stays, so nothing is forgotten sooner than before. Evicting from whoever holds most was rejected:
once the list is full of single refusals, as it is after some weeks, it would forget a rider's first refusal at her second.

## What is left

A flood still revives a tap that was refused as `unknown_account`, if the account opens before the copy comes; one refused for its nonce, if a rebase frees that; and
one whose sender has been declined four times since. New keys and copies of posted payments are free, so no memory is enough for these while a late copy looks just like a new attempt.
The cure is for each tap to carry a mark of when it was first sent, and for the sequencer to execute none that is older than a refusal which it has forgotten. That changes what gates send.

## Cost

Up to 120 MB in each replica, and one more lookup for each tap. The snapshot has the new list, within format 4.

## Tests

`TestAFloodOfDeclinedTapsDoesNotReviveARefusedOne` and `TestAFloodFromAnOpenAccountRevivesNoOtherRidersTapEvenAfterARestart` pass.
`TestAFloodDoesNotReviveTheTapOfARiderWhoHadNoAccount` is expected to fail. All are in `internal/sequencer`.
