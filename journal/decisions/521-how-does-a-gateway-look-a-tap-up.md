# 521. How does a gateway look a tap up?

**This still holds.**

The gateway decoded a sequencer's answer in 12 cases, and then decided again in its lookup, with five fields on each tap to remember why. The sequencer of version 5 gives one of four verdicts, and only *look up* leaves work to do.

| Option | |
| --- | --- |
| Ask `GetOrder` | The plan. But the question is whether *these bytes* paid. A plain nonce that was confirmed just before an upgrade has no order, and its repeat must still be confirmed. And anyone can crowd an order's number, while nobody can crowd an ID |
| Ask `GetStatus`, by the ID | Chosen. It is one path for both sequencers, and a covered run counts as paid |
| Also search the blocks, as decision 338 did | Deleted, with its 158 lines. At national rates it took longer than a rider waits, and it was a second way to reach a verdict |

So while no follower answers, the repeat of a final payment gets `outcome_unknown`. That costs time and no money, and a gateway no longer calls base nodes.

**Plain nonces** were to be refused at the gateway, by their bytes. That would refuse the repeat of one that was paid before the upgrade, and a refusal says that the bytes were never charged. The sequencer refuses a fresh one, and has a used one looked up.

**An old client's collect** gets `unavailable`, and no refusal. An old gate would book a refusal as a fare that is lost, and keeps one that is unavailable until it is upgraded. The check is made as a tap leaves for the leader, since a gateway that has just started does not yet know the chain's version.

**A final payment is `guaranteed`,** whoever its payee is. Nothing can fail it, and that is what a caller wants to know.

What only the sequencer of version 4 needs is in the files named `version4`: its answers, the review of drops and the witness. They go with it.
