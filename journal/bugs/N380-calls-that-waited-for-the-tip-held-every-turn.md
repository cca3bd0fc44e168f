# N380: calls that waited for the tip held every turn, so headers and blocks waited too

## How it showed

An internal review of [D13](D13-p9-and-p10-were-never-shown-at-full-size.md) traced a base node in `drill lockout` at full size. The node used 8 of its 20 cores while some 1,000 calls
waited for a turn. In 6 s its 13 turns spent 34 s waiting for the tip's lock. A subscriber got a header only when the block's command had ended, and not when the block was announced.

## Cause

A precheck, or a long list of lookups, took one of the turns that all calls share, and then waited for the tip. While a command was applied, a flood of transactions
therefore held all of them idle. That undid [announcing a block early](../decisions/073-when-to-announce-a-block.md), and stopped signature checks and downloads for as long.

## Fix

Work that reads the tip has turns of its own, shared by address like the others. Each of those turns does read the tip, so they still leave the cores to a block that is being made.
`GetBaseAccounts` checks its addresses in an ordinary turn first.

## Cost

Between commands, callers may have up to five thirds of the workers running, where they had all of them. A long `GetBaseAccounts` waits for one more turn.

## Tests

`TestCallsThatWaitForTheTipKeepNobodyFromABlock`, in `internal/base`.
