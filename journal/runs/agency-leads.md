# The leads on the gate and the office

Two internal reviews left suspicions that they had only read in the code. This is what came of each.

| Lead | Outcome |
| --- | --- |
| With no `gates.csv`, every gate counts as heard | Fixed: `TestALostListOfGatesDoesNotMeanThatAllHaveReported` |
| `kestrel ride` guesses the height too low, and keeps no pass or file | [N1153](../bugs/N1153-the-ride-command-made-codes-that-gates-refuse.md), [N1320](../bugs/N1320-ride-kept-no-pass-and-no-fare.md) |
| `short_ticket` after ten hours of a base outage | [N1314](../bugs/N1314-short-ticket-after-ten-hours-with-no-block.md) |
| A gate opens at risk for a ticket that was declined there | [G3](../bugs/G3-a-ticket-dated-ahead-opened-every-gate.md) |
| Balances stay counted in the old fare | [N1161](../bugs/N1161-standing-went-by-the-old-fare.md) |
| A damaged standing or file brings back an older one | [N1312](../bugs/N1312-damage-brought-back-an-older-standing-or-fare.md) |
| One `EIO` keeps a gate from starting or reporting | [N1152](../bugs/N1152-one-bad-page-stopped-a-gate.md) |
| One failure of `Base.Nonces` ends the search for repayments | Fixed: `TestARepaymentIsFoundThoughBaseNodesShowNoOrders` |
| A debtor chooses how many rows `isTaken` reads | On a simulated chain of 15 million blocks, a repayment took 15 ms for an order of block 1, and 18 for a new one |
| The sequencer confirms the attempt that paid, after its expiry | On real processes it did, which is true of the payment. Another attempt got `spent`, and a gate that had kept its attempt said `expired` |
| A base outage gives `too_early` to phones that count on | They ride at risk: [N1156](../bugs/N1156-honest-riders-stayed-out-while-the-sequencer-stood-still.md) |
| A gate's clock steps forward | [N1316](../bugs/N1316-a-clock-that-was-ahead-emptied-a-gate.md). It also made debts: [N1374](../bugs/N1374-a-fast-clock-made-uncovered-fares-debts.md) |
| A gate that runs once for each scan believes a slow office | [N1315](../bugs/N1315-a-slow-clock-at-the-office-let-a-cheat-through.md) |
| A review counts as done though an errand failed | The seeded model now loses each answer of a follower, and broke no rule |
| A failed collect leaves `status` at the next turn | With no gateway it stays: `TestTheOfficeDoesNotWaitForADeadOperatorAndCollectsOnItsReturn` |
| What gates have deleted may undo a repayment | On a simulated chain, backups from before the ride, the debt and the repayment each left her good, and charged once. The model's late restore moves no money, and pruning at followers gave [N1322](../bugs/N1322-a-young-debt-could-never-be-repaid-once-pruned.md) |

With its disk put back, `drill offline --scale 0.03 --duration 60s --block-time 500ms --base-nodes 1` used two of three cores, and kept every promise through 55 power cuts. The books and the chain both had 307,763.50, for 111,914 rides.
