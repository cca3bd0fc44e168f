# G4: one charge gave two passages

## How it showed

An internal review of the gate found it on real processes. A gate opened again for an order's next try, after SIGTERM, and for a refunded ticket. Its page stayed open for a code that was taken away and shown again.

## Cause

The order was checked only at risk, and so was the expiry. `Close` shut the journal under a scan. The page could not tell a code that lingers from one that comes back.

## Fix

`past.refusal` checks the order and the expiry before any way to open, and scans claim the order. `Close` waits for them. The page asks the gate again once its camera has missed the code for a second.

A gate that is killed between its barrier and its disk still opens once more ([N661](N661-a-power-cut-before-the-barrier-was-not-refunded.md)).

## Tests

`TestTheNextTryOfAnOrderThatHasOpenedStaysOut`, `TestAnExpiredTicketThatWasChargedOpensNothing`, `TestAGateThatIsClosedInAScanRemembersIt`. The page's half is in `web/test/gate.test.ts`.
