# N175: status said healthy while no tap was confirmed

## How it showed

An internal review of the fix of N130 emptied all the sequencer's disks. Within 2 s `kestrel status --check` said `healthy`, with every node ready, and for 41 blocks more every tap got `unavailable`.
That is 82 s on a production chain. A gate is not told the reason, and the runbook put `unavailable` under `KestrelTapsFailing` down to a lack of a leader.

## Cause

`status` judged the sequencer by whether its gateways were ready. Neither they nor the leader's description went by `pauseReason`, which showed only in `kestrel_sequencer_paused`.
The same held for the wait after a long outage, for batches that do not reach the chain, and for a full backlog.

## Fix

The leader's description has a new field, `not_confirming`, from the same function that turns taps away. While it is set, `status` says `failing` and gives the reason.
The node stays ready, since it can still replicate, post and answer questions, and another leader would wait just the same.

## Cost

One field in `GetNodeResponse`. Whoever waits for `healthy` after a rebuild now waits for the 41 blocks too. Where `status` cannot reach the leader, it says `degraded` for that, and cannot tell of a pause.

## Tests

`TestStatusIsNotHealthyWhileTheSequencerWaitsForLostBatches` on real processes, and a case of `TestAssess`.
