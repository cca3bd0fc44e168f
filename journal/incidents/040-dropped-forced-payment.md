# 040: The simulation found a forced payment that was confirmed and then dropped

## The problem

An independent review ran 60,000 new seeds of [the simulation](../decisions/015-deterministic-simulation.md), and two broke P7 (27009781 and 27023028; F27). Earlier sets of 10,000 had all passed.

A rider forces a payment, and the sequencer runs it from the queue. The same bytes then come through a gate, which is told `confirmed`. A rebase puts the entry
ahead of the payment that funded it, or behind one with its nonce, and it fails. Its status was then `not_found`, where P7 promises `dropped`. No money was wrong.

The wrong guess was that a confirmation is always an operation in a batch. A rebase marked only those.

## The options

The first two were rejected by argument, and not built.

- **Call every queue entry that fails `dropped`.** That needs no memory. But a forced copy of a final payment fails too, and would be called dropped.
- **Offer the failed entry again, as if it had been tapped.** The sequencer would then execute a request that failed in the queue, and that perhaps no gate ever sent.
- **Remember which entries took effect.** Chosen (`cd9b925`). A rebase marks those that no longer do. The list costs 40 bytes an entry until it is final, and is rebuilt from a snapshot's batches, so no format changed.

The first draft let such a drop become certain with the first batch after the rebase, as other drops do. But every rebase runs the queue again, so an entry's fate is
open until the batch in which it failed is final. That was seen by reading, and got its test later.

Both seeds pass unchanged, and so do 50,000 new ones. No run on separate machines has had this case.
