# Whose clock does a ride code go by?

**This still holds.**

## The problem

The wallet dated codes by the base chain, and gates judged them by their own clocks. Base nodes that were 90 s fast shut every gate, and a gate that was 45 s slow refused ten riders of ten. `status` said `healthy` both times.

## Options

| | One wrong clock that shuts riders out |
| --- | --- |
| Everybody goes by the chain | The base nodes', which the agency does not run, for phones that have no signal |
| Everybody goes by the office | The office's, for the same phones. Also a gate's that is corrected while it is down, since its stored difference is then wrong |
| The office's is the agency's time, but a gate also takes its own, and a phone takes the middle of three | None |

We chose the third. It costs a second window of 60 s, at a gate whose clock is wrong. The age of a code only guards against photographs, and a ticket still opens once.

## With no office in reach

A gate that starts in 1970 knows that its clock is unset, since it has heard a later time. It takes the code's time, within 30 days after that. A board with no battery may instead start from its last shutdown, and cannot know. There three riders with passes, in a row, add their time to those that it takes. They can never take one away, so cheats cannot shut a gate.
A phone cannot tell that its clock was corrected while the wallet was shut. After 10 s on the screen its code takes the stored time and the phone's by turns.

## What else took the time from two sources

- **The count of blocks.** A gate counts by its own clock from the last height that it heard. If that clock has since been corrected by a day, every ticket seems expired. When a ticket's dates do not fit, the gate counts again by the code's time.
- **Certificates.** In 1970 none is valid, so the gate could not have asked the time. The heartbeat ignores a certificate's dates, since it names no rider and its answer is signed. Every other call takes a certificate that is in date by either clock.
- **Records** were dated by the gate, and the books by the office. Both now have the agency's time.

## Wrong guess

We first meant a wrong clock on a node to make `status` say `degraded`. It no longer keeps any rider out, so it is a warning, with the node's name, and an alert.

`kestrel ride` still dates its code by its own machine, and warns if that is not the office's time.
