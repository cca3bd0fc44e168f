# 037: One burst kept the gates' shared link congested for a minute

## The problem

[036](036-reconnect-storm.md) left a link that many gates share congested for up to a minute after one burst (F23). Each remedy had taken ten minutes to try on
11 machines, and the results were too noisy to compare. So we first made the trouble cheap. `review/narrow.py` plays a third of the city on one machine, through
a queue that passes so many packets a second. It takes 100 s, and four can run side by side.

```sh
review/narrow.py bin/kestrel 42000 --seed 5
```

The load is 30,000 packets a second, and 50,000 in a burst. With a link of 42,000, one second of burst was enough: the link stayed full from then on, the median
tap waited 0.2 s, and the unluckiest 42 s.

## Why

A tap that travels alone takes three packets: itself, its answer, and the acknowledgement of that. A lost one takes more, with its ping and its copy on the standby. So at a
quarter lost, the gates offered 55,000 packets a second for a load of 30,000, and the loss fed itself.

Any queue gets out of that if what has piled up is cheaper to serve than what comes singly. Ours was no cheaper. A gate did send its waiting taps in one packet,
but **the gateway answered each in a packet of its own.** And a gate with no backlog went on sending each tap the moment that it came.

## What was tried

The longest wait in seconds, with a link of 42,000. One run each, but for the second row, which is the range of five. The rows below it all include it.

| | A burst | The leader is killed in a burst | All replicas pause for 4 s | Packets dropped, thousands |
| --- | --- | --- | --- | --- |
| As it was | 28 | 42 | 27 | 998 |
| **Answers to one gate leave together** | 3.9 to 5.1 | 5.9 to 9.2 | 9.9 to 10.5 | 256 to 318 |
| No window unless the gateway says `busy` | 5.9 | 7.8 | 11.9 | 348 |
| and nothing more is sent while a tap is unanswered | 4.8 | 6.1 | 7.1 | 269 |
| or a slow verdict makes a gate slow to ping and to leave | 2.9 | 3.9 | 6.3 | 213 |
| After two slow verdicts, a gate sends only every 300 ms | 3.1 | 4.1 | 6.6 | 187 |
| **and is slow to ping and to leave** | 2.9 | 3.3 | 6.3 | 173 |
| The same, with TCP sending again after 60 ms and not 200 | 2.8 | 3.6 | 6.2 | 248 |
| Gathering and patience after any ping or slow verdict, and the third row's window | 1.7 | 1.8 | 5.2 | 87 |

The last row is the best here, and we did not take it. It cannot tell a lost packet from a failover or a hiccup, so each of those would be followed by two seconds in which taps wait up to 300 ms for no
reason. That would spend the p99 of a healthy network to help one that is too narrow. The rule that we kept needs two separate slow verdicts, or one later than a failover takes. The losers
were switches in a scratch build, and were not committed.

The same rig showed that a paused gateway always cost 1.76 s after the other had been restarted. Some standbys had died without the gate hearing of it, and once it had found out, it
took its time to dial. And a gate with only one gateway now keeps its line, as one with a dead standby already did.

## Before and after

`5d1ae2c`, and the same with only these changes (`c8fd39a` and `51b0e5f`), side by side, with new seeds. The longest wait in seconds; ∞ is a tap still unanswered when the run was stopped.

| Link | | A burst | Leader paused | Gateway killed | Gateway paused | Leader killed in a burst | All pause for 4 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 42,000, four pairs | before | 11 to 38 | 5.6 to 32 | 2.5 to 31 | 14 to ∞ | 23 to ∞ | 26 to ∞ |
| | after | 2.9 to 3.0 | 1.1 to 1.8 | 1.9 to 3.3 | 2.2 to 3.1 | 3.1 to 3.4 | 6.1 to 6.6 |
| | `cd9b925`, three more runs | 2.9 to 3.0 | 1.5 to 1.9 | 2.5 to 3.1 | 2.0 to 2.8 | 3.2 to 4.0 | 6.3 to 6.9 |
| 50,000, three pairs | before | 0.06 at most | 0.7 to 0.9 | 1.1 to 1.7 | 1.8 to 2.2 | 4.9 to 5.1 | 10 to 11 |
| | after | 0.04 at most | 0.6 | 1.0 to 1.6 | 0.7 to 0.9 | 2.2 to 2.3 | 5.9 to 6.0 |

One run of each on 11 separate machines, with 9,000 gates and 130 s of `review/rush.py`, agreed:

| Average rate | | The longest wait before the outage | After all replicas paused for 5 s | Seconds with a wait over 500 ms |
| --- | --- | --- | --- | --- |
| 36,000/s | before | 1.3 s, when the player stalled | 12.0 s | 15 |
| | after | 0.26 s | 6.8 s | 7 |
| 52,000/s, in bursts to 93,000 | before | 9.9 s | 16.6 s | 47 |
| | after | 3.1 s | 8.2 s | 26 |

It helps where cores are short too. With the whole cluster on 8 cores at 46,000 taps a second and `--failures`, the p99 went from 1.9 s to 0.7. And in `kestrel drill overload`, 2,000 taps
ended as unknown, where 41,500 had on another machine.

## What it costs

After a strain, a gate's taps wait up to 300 ms for each other, for two seconds longer than they needed to. On those 8 cores that showed as three or four more seconds with such a wait after a fault.
A final payment that is sent again and waits for a follower also counts as a slow verdict, and so can delay its gate's fresh taps.

**A link that is too narrow still loses packets, and each loss costs a tap 200 ms or more.** This only makes the trouble end when its cause does.

## Wrong guesses

- **The window.** The worst waits were at gates whose window had shrunk to one, so we were sure that it had to go. Once answers shared packets, removing it gained nothing.
- **That the cure was at the gate,** where all four earlier attempts had been. The largest gain is some thirty lines in the gateway.
- **That quicker retransmissions would shorten the waits.** They only added packets.
