# N1241: a restored office that hears no gate tells wallets its backup's standing

## How it showed

An internal review of the office's fixes found it. A rider ran up a debt after the backup was taken. The office was restored, no gate reported, and 100 blocks later it told her that her standing was good.

## Cause

A gate that is silent for 20 blocks is not waited for ([decision 340](../decisions/340-how-an-office-knows-that-it-was-restored.md)). If all are silent, nothing tells the office that its books went back.

## Fix

After every start, the office tells nobody that she owes nothing until it has heard every gate and looked up what they brought. She still gets her pass, with the standing `unknown`.
A gate that shows that the books went back keeps its own standing for as long, and only takes standing away. The wallet took a missing list of debts for an empty one, and now keeps those that it has.
[Decision 390](../decisions/390-what-restored-books-may-say.md) has the cost.

## Tests

`TestRestoredBooksThatHearNoGateTellNoDebtorThatSheOwesNothing`, which accepts `unknown` with no list as it does an error,
`TestADebtAtASilentGateOutlivesARestoreAndItsRestarts` and `TestRestoredBooksGiveUpAGateAfterADayOrOnceItIsStruckOff`.
