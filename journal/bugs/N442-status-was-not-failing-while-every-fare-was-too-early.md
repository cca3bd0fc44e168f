# N442: status was not failing while every fare was too early

## How it showed

An internal review of the operator's tools cut all replicas off from the base nodes. From 41 blocks on every fare got `too_early`, and `kestrel status --check` said `degraded`, as it had while the gates were open.
With 100 ms blocks it said `healthy`.

## Cause

`status` went by the leader's own word (N175), and the leader cannot know that it is behind. A lag was only ever `degraded`, and only after 30 s.

## Fix

A sequencer leader that is over 40 blocks below the base chain's tip is `failing`, whatever the block time. Before it says so, `status` asks the leader again,
so that a quick chain is not blamed for the time between two answers. If its timeout has passed by then, it goes by the first answer.

`KestrelTapsFailing` still leaves out `too_early`, since any stranger can sign such a fare. `KestrelPostingLag` pages in this state.

## Cost

One more call, and only in that state.

## Tests

Four cases of `TestAssess`.
