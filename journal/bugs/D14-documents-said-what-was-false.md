# Documents said what was false

## How it showed

The review of c93af6f found it.

An internal review followed the documents word for word.

- `SECURITY.md` said that an operator could void a round of an exit, which was true only of protocol 1. It also left open whether a token's hash covers its newline.
- The example of `key backup` left the words readable by every user of the machine.
- The README headlined 301,000 payments a second, from a run that `docs/performance.md` says does not count. Its last command emptied the account that the demo's "Censor Alice" burns from.
- `docs/reliability.md` said that each promise had held, and not that this was before protocol 2.
- Once a whole group's certificates have expired, the runbook's "one at a time" hangs at the first node.

## Cause

Each was left behind by a change, or had never been run.

## Fix

Each statement is corrected. The false procedures that belong to A4, D2, D4 and D10 were mended with those bugs.
[The refill of an emptied base node](D14-an-emptied-base-node-refilled-a-block-at-a-time.md) is quicker, but still misses its two minutes on an old chain, so D14 stayed open until [662](../decisions/662-when-is-a-refilled-base-node-ready.md).

## Cost

None.

## Tests

`TestTheQuickStartWorks` and `TestTheCommandsExamplesWork` run the changed commands. `TestRunbookRenewCertificatesThatHaveAllExpired` follows the renewal after expiry, for both groups.
`TestAYearsChainIsRefilledInTwoMinutes` is expected to fail.
