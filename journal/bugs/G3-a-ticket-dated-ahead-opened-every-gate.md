# G3: a ticket that was dated ahead opened every gate

## How it showed

An internal review of the gate found it on real processes. With the operator healthy, one unfunded ticket whose order was 105 blocks ahead opened six gates of six.

## Cause

The gate took every answer but a verdict for the operator's failure. A rider can bring some about: `too_early`, `busy` by her own gaps, `backlog_full` by an unfunded try, and `outcome_unknown` by a ticket that has just expired. The last three also began an outage for the next rider. And a gate forgot what the operator had refused.

## Fix

The gateway marks the answers that are due to the request, and the client keeps that mark though a later copy is unanswered. The gate then stays shut, and keeps the attempt. Only a ticket with sound dates can begin an outage. Refusals are remembered.

`too_early` still opens at risk for a rider with a pass whose dates the gate's count has reached (N1156), since the sequencer is then behind.

The first fix missed three more: a ticket in doubt after lost disks or a rebase, a used one while no follower answers, and a try before orders are on. The gateway now marks those too
([336](../decisions/336-when-is-no-verdict-an-outage.md), which has the cost). And 4 s of such answers no longer make a gate take its line for lost.

## Tests

`TestNothingInATicketOpensAGateAtRisk`, `TestATicketThatWasRefusedDoesNotRideAtRisk`, `TestAGateIsToldWhenOnlyItsTicketLacksAVerdict`, `TestATapThatWasPutOffSaysSoWhateverFollows`,
`TestNoRunOfTicketsThatArePutOffLosesALine`, and with real processes `TestATicketInDoubtRidesAtRiskOnlyWhileNewOnesAreInDoubtToo`.

## After lost disks

A second review found no way to keep a ticket from opening every gate for 296 blocks after a loss. [N1360](N1360-a-doubted-ticket-rides-at-risk-after-lost-disks.md) has one.
