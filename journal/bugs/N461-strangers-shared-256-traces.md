# N461: senders with no account shared 256 traces, and not 65,536

## How it showed

An internal review of this round's changes, which had not seen the list of bugs, showed it on the sequencer's machine with its real limits, and not on real processes.
Once 30,000 refusals of throwaway keys had been forgotten, 495 of 500 new riders were told `too_old` of their first fare. Nobody was charged.

## Cause

[B11](B11-a-flood-revived-a-refused-tap.md)'s fix chose a stranger's trace by the first two bytes of the key. The first is the scheme, which is always 1.

## Fix

It takes the next two. All 500 were then confirmed. A flood 256 times as large still fills the traces, as B11 says.

## Cost

The same commands can give another result, so the sequencer's format is now 5. A directory of format 4 is refused. A replica can hold 1.6 MB of these traces, as was always meant.

## Tests

`TestStrangersRefusalsDoNotTurnAwayNewRiders`, in `internal/sequencer/ordering`.
