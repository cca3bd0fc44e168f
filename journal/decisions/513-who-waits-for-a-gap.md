# 513: Who waits for a gap?

**This holds in part.** Reading her own window holds. A collect no longer waits ([601](601-does-a-collect-wait-for-a-gap.md)), and declined orders are forgotten first ([700](700-what-does-a-full-window-forget-first.md)).

A full window forgets its lowest gap, and any ticket in it (J4). So a tap that would do that should wait. But every void leaves a gap, and a sender with no money has only 64.
One who sends thousands a second and runs dry fills them in a moment, and would then wait for 36 hours. A load test of the earlier sequencer left 2.9 million taps with no verdict, probably for a like reason.

The rules forget only the lowest gap, which is as a rule the wide one below her first order. So no choice among gaps helps: she must give up that one, or stop. These options were weighed on paper, and only the last was built.

| Option | |
| --- | --- |
| Bulk senders set a flag | It is not signed, so any payee could set it. And whoever does not know of it is stopped |
| Wait a few seconds for the lowest gap, then forget it | Her waiting taps come back in any order, and make new gaps faster than the lowest is filled. She never recovers |
| Tell her now, and post the voids later, in order | That remembers refusals, and funded taps between them still make gaps |
| **Read her own window** | Only her signatures can put a gap there |

- A rider's gaps lie between random draws, and are wide. She waits, and an admit leaves 8 gaps for the fares that gates hold.
- 48 narrow gaps mean that she counts through orders, and they overtake each other. She waits for the lowest for a minute, which is as long as the client tries. One minute frees all the gaps that she had when it began.
- 32 narrow gaps that begin with a declined order mean that she does not try again. She never waits. Her window then covers 64 declines, so a tap that is later than that hears `nonce_used`, which is true.

A tap that waits costs one look at her window and no memory, so it slows nobody else.

In the test, 6,000 taps came up to 31 places out of turn, while she ran dry 60 times. Each was confirmed or voided. The benchmark, with a dry sender of 750 a second, had no tap of 149,951 without a verdict.
There, 435 repeats of declined taps heard `nonce_used` in place of the reason.

The price is that a rider with 48 unused ride codes between her rides in 36 hours counts as busy. At her 65th gap she waits a minute, and then loses her oldest.
