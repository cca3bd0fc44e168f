# N276: of three commands at once, two end with status 0 for one payment

It was what was left of [N270](N270-two-commands-passed-for-two-payments-after-a-reorg.md). This entry has the rule that also ends N277 and N278.

## How it showed

An internal review of the fix for N270 held a forced payment of 5.00 on its way during a reorg of one block, and started two more from the same wallet.
One stopped with `check_declined`. The other and the first both ended with status 0 and the same ID, and the payee got 5.00.

## Cause

The stop was made once for the wallet, and whichever command signed next was taken for the answer of a rider who had read it. No count of stops can tell that from a third command, or from a script that tries again.
And there were three such stops, each for one way in which a request could still be paid.

## Fix

One rule, in `internal/wallet/rivals.go`, is applied under the outbox's lock, where the nonce is chosen. A *rival* is an unexpired request that is not written off, or that may be on its way to the base chain,
or that a look has just found in the queue or confirmed. The wallet never chooses a rival's nonce, unless the new request goes straight to whoever took the rival, who then refuses it.

- An order that is no repeat gets a new nonce.
- A repeat must have that very nonce (B2, B8), so it stops, every time. The message names the `--nonce` that signs it in the rival's place, so no lie can keep a rider from paying.
  A request that is signed so goes into the outbox like any other.
- If the rival is the repeated request itself, back in the queue, the rider is told so once. It is then no longer written off, and the next order has a nonce of its own.

The same rule stops three cases that nobody had reported: a plain `pay` that voided an unspent ticket, a transfer that was only signed with the nonce of one in a block,
and a ticket with the nonce of a declined payment that the operator had since confirmed.

Somebody can still send a written-off request just after the look, and `send` and `--nonce` do as they are told. Status 0 from `force` says that a block has queued the request, and `--wait` says how it ran.

The pages were read for the same cases, and not changed. They print no tickets, send a request in doubt again until it has an answer, and follow each one to its end.

## Cost

A repeat that a rival holds up needs `--nonce`, where running it again was enough. So a script that only tries again cannot pay that payee until the rival is paid, is shown as gone, or expires, which can take a day.
An operator can cause that stop for `force`, by calling a declined payment confirmed.
A request that reuses a nonce on the rollup asks a base node about up to 33 that have it, at once. `force` and `--sign-only` ask the operator too. The outbox no longer has the field `contested`.

## Tests

`TestAThirdCommandDoesNotPassForOneThatWasOnItsWayDuringAReorg`, and the others of `test/repeats_taken_test.go`.
`TestWhatAReorgDroppedUnseenIsNotChargedBesideItsRepeat` and `TestARepeatThatNobodyWillRefuseStopsIfItsNonceIsTaken` wanted the second run of a command to take the nonce, which was this bug.
They now want it to stop again, and go on with the flag that it names.
