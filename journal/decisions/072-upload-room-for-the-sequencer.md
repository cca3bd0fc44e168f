# 072: How does a batch get into a crowded base node?

**This still holds.**

**The problem.** At full size, `drill lockout`'s operator could not post. A node that is short of room for uploads turns away the address that holds most,
and among some hundreds of addresses that is the one with a batch of 8 MiB. We first made the drill post batches of 1 MiB. A review pointed out that this
mended the attack and not the system: a node cannot tell that operator from an honest one, so a stranger could stop every gate's confirmations from becoming final.

**Options.**

| | Against it |
| --- | --- |
| Smaller batches | Only moves the threshold: 256 MiB shared by 4,000 addresses is 64 KiB each |
| A list of the sequencer's addresses, or a certificate that base nodes accept | The base chain would have to be configured for its operator, and again at each move |
| Check the batch's signature, then count it elsewhere | The room is needed before the body has been read |
| **Show the batch's signed head in a header** | One signature's check for each call that shows one |

A batch's signature covers a hash of its operations, so its first 209 bytes can be checked alone. A call that shows a good head, of a batch that the chain does not have yet,
competes only with others that do, for 64 MiB and two turns at the cores. Only the last option was built.

**What it does not give.** A head proves who made it, not who sends it. Heads on the chain are public, so those are given nothing, but for the moments after a reorg a stranger can show
the dropped batches' heads. The sequencer then shares its room by address as before, until it has posted them again. A hostile sequencer gains 64 MiB and two turns, and no more room in a block.
Those moments could be made to last, so the call now needs a proof that is never posted: see [C9](../bugs/C9-strangers-can-keep-batches-out-after-a-reorg.md).

`TestACrowdOfUploadsCannotKeepOutTheSequencer` fills the room from 256 addresses. The drill posts batches of 8 MiB again.
