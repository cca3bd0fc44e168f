# N1478: restored books wait for a retired gate

It was a cost of [decision 401](../decisions/401-how-do-restored-books-know-that-their-list-is-short.md), and gave no wrong answer.

## How it showed

An internal review took a gate out of `gates.csv` while another had been off since the office's start. After a restore all listed gates reported, but `status` said that the list lacked one, and nobody gained standing.

It also saw, once, a finished wait begin again. A gate that had been off since that wait came back with an edition of its own, which the office took for a new loss.

## Cause

While any gate is unheard, an edition kept the larger of its old count of gates and the list's, since the list may be short.

## Fix

An edition counts the listed gates, and as many more as the last run's counted beyond all that this run's list has named. So a gate that is taken out is no longer counted.

Books that have been made whole store when that was. An edition that a gate got before then shows no new loss, as in [N1540](N1540-an-upgrade-passed-for-a-restore.md). A gate that took a bar and was restarted still began one, until [N1545](N1545-a-gate-forgot-when-its-standing-was-issued.md) was fixed.

A gate that is taken out while the office is stopped still counts until every other has been heard, since that list cannot be told from a short one.

## Tests

`TestAGateThatWasStruckOffWhileAnotherWasSilentIsNotWaitedFor` and `TestAGateThatReturnsWithTheEditionOfAMendedLossBeginsNoOther`.
