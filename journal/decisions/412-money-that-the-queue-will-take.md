# 412: May a tap spend money that the queue will take?

**This holds in part.** It is still confirmed. The float now pays if it was guaranteed ([512](512-how-much-may-the-float-promise.md)).

A rider could queue an exit, and pay with the same money for 64 more blocks. If those batches were then kept off the chain, a fallback ran the exit first ([N1358](../bugs/N1358-a-starved-drill-lost-six-confirmed-taps.md)).
Each replica already read the queue up to the tip ([351](351-refusals-that-no-batch-records.md)).

| Option | |
| --- | --- |
| **Confirm it, as before** | Chosen in the end. The stalled drill lost 14 to 19 taps a run |
| Decline it | Not built. She has the money, and a reorg may drop her exit |
| Execute it, and say so only once its batch is fixed | Not built. A gate would charge her and stay shut, and balances and bills would have to hide it too |
| `busy`, until the entry has run | Built, as described here, and undone |

A tap waits only if it would succeed, and her balance less all that her waiting entries ask for does not cover it and her unanswered taps. So a repeat keeps its answer, an overdraft is declined, and a forced request may still come through a gate.
At first every entry counted, and a test of the wallet failed: an overdrawn forced payment stopped her next one. One that neither her balance nor what is queued for her could cover now counts for nothing.
An entry that a reorg has dropped counts until the clock has passed its height. No replicated state changes.

## Cost

- She cannot spend that money for about two minutes, even if the entry fails for its nonce or payee.
- A fare that a gate holds is no longer collected ahead of an exit that is already queued. She owes it, as if she had left two minutes sooner.
- Each tap takes one more lookup while any such entry waits, and a replica that starts reads the queue before it confirms. We measured neither.
- Beyond 262,144 waiting entries, the rest earmark nothing.

## Why it was undone

Those costs come with no fault at all: a rider who has the money is kept out, and the agency loses a fare that it would have collected. Two tests of paying during an exit had to be changed for it.
The gain comes only in an outage of half an hour, and a cheat has it back by queueing her exit just after the tap.
