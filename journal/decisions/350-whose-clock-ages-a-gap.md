# 350: By whose clock does a nonce gap age?

**This has been replaced.** The sequencer reads the sender's own window ([513](513-who-waits-for-a-gap.md)).

The sequencer holds back a payment that would push a live gap out of its sender's window ([151](151-gaps-that-are-still-being-filled.md)). A gap was live for so many base blocks, and an outage used those up ([S6](../bugs/S6-an-outage-voids-a-busy-senders-fares.md)).

| Clock | |
| --- | --- |
| Blocks that a leader has seen | Not built. Dead gateways, or a sender's dead link, still use them up |
| Blocks in which any tap was judged | Not built. On a quiet network nothing ages, so a rider waits for a code that she wasted yesterday |
| From when the sender is first held | Not built. Every rider with a full window would wait at the gate |
| The sender's own: the base height, with each pause in its taps counted as at most 10 s | Chosen |

A payment makes at most one gap, and a window holds at least eight. So seven pauses lie between a rider's second oldest gap, which is the newest that is looked at, and the ride that needs room. They make 70 s.

Only a sender that has made a narrow gap has a clock. The books of gaps and of clocks each keep 262,144 writes, and a gap that they have forgotten holds nobody.

## Level 3

Replicas compute this, so it needs a level. Only the sequencer has it. A new chain cannot begin there, since a log that `8ffac259` began at the genesis must replay at level 2.
So the leader of a new group asks its members, and raises the level before the first command. To raise it whenever all members support it would have taken away the way back before `upgrade finalize`.

`released-level2.gz` is a history that `8ffac259` ran, with full windows, and each result and snapshot must stay the same. `TestAClusterAtLevel2UpgradesUnderLoad` runs that release itself.
