# N1478: restored books wait for a retired gate

Open. It is a cost of [decision 401](../decisions/401-how-do-restored-books-know-that-their-list-is-short.md), and gives no wrong answer.

## How it showed

An internal review took a gate out of `gates.csv` while another had been off since the office's start. After a restore all listed gates reported, but `status` said that the list lacked one, and nobody gained standing.

It also saw, once, a finished wait begin again. A gate that had been off since that wait came back with an edition of its own, which the office took for a new loss.

## Cause

While any gate is unheard, an edition keeps the larger of its old count of gates and the list's, since the list may be short.

## Fix

None has been tried. To list the retired gate and take it out again ends the wait.

## Tests

`TestAGateThatWasStruckOffWhileAnotherWasSilentIsNotWaitedFor` is marked. The second case has none.
