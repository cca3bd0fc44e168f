# W14 to W18: more wrong answers about orders

**Fixed.** No release had any of them.

| | | Test |
| --- | --- | --- |
| W14 | A tap that 64 of its sender's declines had overtaken heard `nonce_used` ([700](../decisions/700-what-does-a-full-window-forget-first.md)) | `TestATapThatHerOwnDeclinesOvertakeKeepsItsVerdict` |
| W15 | An order or a row that a release had paid on the other layer was paid again ([702](../decisions/702-what-of-an-order-that-a-release-paid-on-the-other-layer.md)) | `TestAClusterOfTheLastReleaseUpgradesUnderLoad`, `internal/payout/released_test.go` |
| W16 | A release's payout never finished if its wallet had tried a row on the other layer | The same file |
| W17 | An order that was named for a second payee stopped no repeat to the first | `TestAnOrderThatIsNamedForASecondPayeeStillStopsARepeatToTheFirst` |
| W18 | A statement gave a gift's order as `ord1…`, which `pay` takes | `TestTheOrderOfADepositBetweenTwoKeysIsOneThatNoPaymentTakes` |
