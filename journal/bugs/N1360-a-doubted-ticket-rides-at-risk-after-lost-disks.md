# N1360: a doubted ticket rides at risk for 296 blocks after lost disks

## How it showed

It is what the fix of [G3](G3-a-ticket-dated-ahead-opened-every-gate.md) left. On real processes the sequencer lost its disks and confirmed payments again, and one ticket opened two gates at risk.

Our first test showed a ticket whose payment was final. That one is kept out.

## Cause

Wallets date a ride 256 blocks back, so for 296 blocks the sequencer doubts every ride. The gateway then does not blame the ticket, and gates act as in an outage.

## Fix

Open. Staying shut would keep every rider out ([336](../decisions/336-when-is-no-verdict-an-outage.md)).

## Tests

`TestATicketOpensOnlyOneGateJustAfterLostDisks` is marked.
