# 044: A dropped payment was reported as certain too early

## The problem

A rebase abandons batches, and a confirmed payment in them may then fail. It is reported `dropped`, at first provisionally, since a reorg could still mine the batch that held it.
The drop became certain once the first batch number after the rebase was final. We had taken for granted that this would be the new batch.

A reviewer who was tidying that code asked what happens if it is the abandoned one. Then its abandoned successor can be mined too, and a payment in that one takes effect after its
rider was told to make a new one (F31). Following the thought gave two more cases, both after a sequencer has started again from a checkpoint, which it cannot see inside:

- An earlier drop stayed as it was, though the checkpoint might hold the payment.
- A gateway asks a follower about a drop for `nonce_used`. If none answered, it passed the drop on as certain.

No run had shown any of them. The simulation stopped watching a payment once its drop was certain.

## The options

- **Wait for the number of the payment's own abandoned batch.** Simple, but the new batches may be fewer, and an idle sequencer would take long to reach that number. Not built.
- **Have a follower check every drop.** It puts a lookup on each answer, and a follower on an abandoned fork would contradict the sequencer. Not built.
- **Let each rebase prolong the drops that are still provisional.** Chosen (`d69a2ed`). An abandoned batch can only come back through another rebase, so that is the one place to look.
  From a checkpoint they become `nonce_used`, so that a follower is asked, and they stay provisional while none answers.

The price is that such a drop loses its first reason. Each case has a test that failed before.

## A wait that said nothing

The same lookups had a cost that the fix for [narrow links](037-congested-shared-link.md) brought in. A final payment that is sent again waits for a follower, for seconds after a deep reorg.
Its gate took that for a strain, and held fresh taps back for up to 300 ms (F22). A gate could guess from later taps that overtake the slow one, but most gates have only three a second.
So the gateway now says `looked_up` in its answer, and the gate does not time that one (`915554b`). The resend itself still waits, since a follower answers nothing while it executes a block.
