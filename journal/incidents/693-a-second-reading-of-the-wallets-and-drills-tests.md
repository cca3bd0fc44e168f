# 693: A second reading of the wallets' and drills' tests found two wrong answers

An internal review, by somebody who wrote none of it, read what replaced the wallets' tests since `27ebbd79`, and the changes to the drills and the bench for version 5. It ran no cluster and no browser.
Most deleted tests were judged by their names, and about fifteen by their bodies.

## Wrong answers

[W12 and W13](../bugs/W12-an-order-that-a-release-moved-to-the-other-layer.md) were in the conversion of an old outbox, and are fixed. Each is a history that a deleted test made. The saved outboxes have neither, and no test paid from a converted one in memory.

## As strict

- **Guessing.** The tests of searches, replacements, the other layer and a full outbox went with those mechanisms, as did those of bytes that both doors took.
- **The pages' model** lets everybody present every signed request at the end, and then compares each row with the chain in both directions.
- **The bench's audit** is stricter: a late batch excuses nothing, and a refused row that pays is a violation.
- **The stolen key.** `status` may now never say healthy, where it could at a quarter of the looks. The kept-out fare must be confirmed throughout and final afterwards. That it was dropped meanwhile went with stale batches.
- **`b658d33d`, `deaf9baf`, `8183f3a7`, `a226dce9` and `6670a540`** change how a case is set up, follow a withdrawn answer, or add cases.

## What asks less

| Where | What is no longer asked | Now |
| --- | --- | --- |
| The Go model of a wallet | It judges only the states that last, so "refused" or "confirmed" after silence passed | Restored, for six ways to pay |
| The same | That what a reorg took is in doubt while its put-back has no answer | Restored |
| The model of a payout | It judges only runs that succeed, and no row's outcome | Restored, for a lost request or answer |
| Old outboxes | That the repeat of a stored request is charged once | Restored, for six stored states, delivered or not |
| Both Go models | They stop below `prepare` and `outcome`, so the stop of a command with no order, and the errors, rest on tests with clusters. No history has a withdrawal that went back | Open |
| One order, named for two payees | The second press replaces the record's payee, so the first, with no verdict, stops no repeat with no order. `27ebbd79` stopped it | Open. Read, and not run |
| An `ord1…` that a release paid in base money | Another device now pays it again on the rollup, as does a payout whose row was paid so. [530](../decisions/530-a-purchase-is-its-order.md) admits the second | Open. Read, and not run |
| An unfinished payout of `27ebbd79`, with a row that its own wallet tried by transfer | That it finishes. The row seems to keep to the other layer for good | Open. Read, and not run |
| `hostile` | That an outsider's fallback is taken for an overdue exit. A late batch now brings its own. The tests of the wallet's exit still post one | Open, and small |
| `years` | A refusal of an old ticket that every follower has pruned. It must still open no gate. The excuse counts from the ticket's signing, a little before its block | Accepted |
| `offline` (`796df2da`) | A cheat's barrier now repeats its acknowledgement until a gate with power has it, so the drill no longer meets N661 there | A changed workload, for a stated limit |

## Not read

The pages' client but for `released.ts`, their model's world, the browser tests that were edited and not deleted, most of `1ae31feb`, `status` and `refund`, the transcripts, and the deleted tests of gates, restores and upgrades in `test/`. No bug was planted to try the new tests.

## Since then

The three cases that were read and not run were real, and are [fixed](../decisions/702-what-of-an-order-that-a-release-paid-on-the-other-layer.md).
