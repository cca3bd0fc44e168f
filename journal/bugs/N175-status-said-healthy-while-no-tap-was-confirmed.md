# N175: status said healthy while no tap was confirmed

## How it showed

An internal review of the fix of N130 emptied all the sequencer's disks. Within 2 s `kestrel status --check` said `healthy`, with every node ready, and for 41 blocks more every tap got `unavailable`.
That is 82 s on a production chain. A gate is not told the reason, and the runbook puts `unavailable` under `KestrelTapsFailing` down to a lack of a leader.

## Cause

`status` judges the sequencer by whether its gateways are ready. Neither they nor the leader's description go by `pauseReason`, which shows only in `kestrel_sequencer_paused`.
The same holds for the wait after a long outage, where the runbook warns of it. Since N130 every rebuild has such a wait.

## Fix

None has been tried.

## Tests

`TestStatusIsNotHealthyWhileTheSequencerWaitsForLostBatches`, in `test`, is expected to fail.
