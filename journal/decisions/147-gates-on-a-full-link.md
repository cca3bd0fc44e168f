# 147: Is a budget for copies enough on a link that is full?

**This has been replaced.** The gate's flow control was written afresh ([720](720-how-do-riders-pass-in-an-overload.md)).

## The problem

The released gate holds taps for 300 ms after slow verdicts, so that they share packets ([037](../incidents/037-congested-shared-link.md)). That also slowed the two seconds after many a fault, and was half of N171.
We hoped that the retry budget of [146](146-one-machine-for-a-gates-taps.md) would make it needless.

## What was tried

`lab/checker/narrow.py` at three tenths of its size: 900 gates, 3,000 taps a second, 12,600 packets a second and a queue of 200. Each pair ran once, side by side, on a machine so crowded that its stalls
set off congestion too. Only the two rows of a pair can be compared. From the second pair on, TCP's least timeout is 20 ms. Waits are the longest, in seconds.

| | A burst | Leader paused | Gateway killed | Gateway paused | Leader killed in a burst | All pause for 4 s | Dropped, thousands |
| --- | --- | --- | --- | --- | --- | --- | --- |
| released | 3.1 | 2.2 | 3.1 | 2.7 | 3.6 | 7.4 | 91 |
| a budget alone | 10.6 | 5.9 | 11.0 | 8.5 | 9.5 | 12.0 | 247 |
| released | 3.9 | 2.6 | 2.6 | 2.9 | 2.8 | 7.2 | 116 |
| fewer pings, and no free copies for a lost line | 7.0 | 5.4 | 8.8 | 6.8 | 11.9 | 10.4 | 285 |
| released | 3.8 | 2.3 | 4.4 | 3.1 | 4.3 | 7.5 | 156 |
| and gathering, with three tokens in place of five | 4.2 | 3.7 | 6.4 | 4.3 | 5.7 | 8.3 | 248 |

The budget alone is the commit "flow: bound a gate's spare lines, and spread a lost site's gates". Shorter runs with switches in a scratch build showed why it fails. With no dial, and no copy until a line was lost, the link still dropped 44,000 packets
against the released gate's 31,000. TCP's own repeats keep it full, and only fewer packets for the taps themselves end that. Counters showed under ten needless dials in a run, copies of a fifth of the taps, and pings for a tenth.
A slower refill, a floor under the window, staying on one line and several copies for a token made no difference that the noise let us see.

## The choice

Gathering stays, with two changes. It no longer delays a failover, and a prompt ping between two slow verdicts shows that the fault is the sequencer's, which gathering would not mend.

**On a link with only 40% to spare, the new gate is worse than the old.** A stall of 30 ms now brings a copy of every tap, where the old gate added nothing for 100 ms. That is the price of a failover within 100 ms,
and we pay it: gates on cellular links share no narrow one, and the congestion still ends by itself. A link that many gates do share should have room for three times their peak, in packets.

## A wrong guess

That only admits need gathering. This load is all collects, so two rounds of runs measured nothing.
