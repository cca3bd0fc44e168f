# G1: a restored office lost taps

## How it showed

An internal review of the office restored books from before a change of fare. Taps at the newer fare were dropped for good, gates kept that fare, and the backup's standing was published as new.

## Cause

The office knew only the prices in its books and its settings. It kept the backup's serial if the terms were the backup's, and gates held a higher one. It answered before gates had sent again what it lacked. A ride of an account that it had not read never counted against her limit, and an empty list of gates meant that all had reported.

## Fix

Gates keep a signed file for each price, and show those to every run. A record at an unknown price, or of an unknown account, is set aside until it can be placed. Every start signs a new serial, and goes above any that a gate shows. [Decision 340](../decisions/340-how-an-office-knows-that-it-was-restored.md) says what it waits for.

A first attempt failed `TestRepayingADebtRestoresStanding`, since the test's gates never sent again what a backup lacked, and the office rightly waited for them. They now do. That attempt also marked its new fields with a bit that G5 had meanwhile taken.

## Cost

The books are of format 2, which `8ffac259` refuses. Wallets wait up to 20 blocks after a start, if a gate is silent. Every debt is looked up at each start.

## Tests

`restore_test.go`. `TestBooksOfFormat1OpenWhole` opens books that `8ffac259` wrote, and gets back the taps that it had dropped.

`TestAFileThatWasServedSurvivesAPowerCut` and `TestANewFareReachesGatesAndTheOldOneStillCounts` had asked that a start keep the file's serial, which is what left gates on a lost fare.
They now ask for one exact later serial, and otherwise for the same bytes.
