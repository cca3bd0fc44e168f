# N1411: old gates opened at risk for a decline that was withheld

## How it showed

An internal review of the gate ran a new sequencer with a gate or a gateway of `8ffac259`, and paused the base chain. An empty account rode at risk, and then so did a used ticket.

## Cause

The fix of [J2](J2-the-queue-pays-a-try-whose-decline-a-rebase-undid.md) answers `busy` in place of a decline. Only a new gateway marks that as one ticket's trouble, and only a new gate reads the mark. Otherwise it looks like an outage.

## Fix

Below level 3, no admit is put off for a cut or a contested account. `kestrel upgrade finalize` checks the gateways. It cannot see gates, so the steps say to upgrade them first.

## Cost

Until then, gates get the answers that `8ffac259` gave, with their faults. An old gate that is kept after it still opens at risk.

## Test

`TestNoAdmitIsPutOffForACutUntilTheUpgradeIsFinalized`.
