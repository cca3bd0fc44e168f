# 036: A reconnect storm overwhelmed a slow gateway

## The problem

We thought [the long waits](034-long-waits-after-failover.md) were mended. Then an independent review played a run on busier hosts, and a gateway that was dead for 3 s cost 23 s.
On quiet hosts the same fault had cost half a second. So the trouble needed a cluster with little to spare, and all our failover figures came from clusters with plenty.

That is cheap to make. The whole cluster and its player on 8 cores can just carry 34,000 taps a second:

```sh
taskset -c 0-7 kestrel bench --accounts 500000 --gates 9000 --rate 34000 --duration 68s --failures
```

When a gateway was killed there, the cluster **never recovered**, in four tries of four, one of them with the code from before 034. We stopped each run when its load ended, 48 s later.

## Why

With one gateway dead, the other has every gate and falls behind. The gates then did two things, each right for one gate alone.

- **They hung up.** After 250 ms of silence a gate leaves its gateway. With no standby open, that meant dialling again: 9,000 handshakes for the gateway that was already too slow, and 9,000 more when those were slow too.
- **They pinged,** every 100 ms for as long as an answer was due. That is up to 90,000 pings a second on top of 30,000 taps, and each costs a gateway a read and a write.

## What was tried

The longest wait after the kill. Each figure is one run, made beside others on the same machine.

| | |
| --- | --- |
| As it was | no recovery |
| Each answered ping doubles the time to the next, up to 400 ms | 11.4 s |
| A gate whose standby is down keeps its line through 3.75 s of silence | 2.6 s |
| **Both** | 1.4, 3.7 and 2.3 s |

The second rule does most of it. We kept the first because it helps by itself, though beside the second it shows no gain. On 6 cores at 28,000 a second, where the median wait is 100 ms, both together still cost 12.5 s.

The price is paid when two gateways fail together, and a third is alive: a gate then takes 3.75 s to look for it.

## A cost of 034, found on the way

Letting a prompt ping open the window had undone part of [027](027-overload-collapse.md). `kestrel drill overload` still passed, but gateways said `busy` 10.5 million times in place of 480,000, and twice as many
taps ended as unknown. A ping now opens no window for 5 s after a `busy`. Shrinking the window at each `busy` was written first, and dropped unmeasured: it would leave a gate with hundreds of taps a second one at a time.

## The wrong guess

That a fault which is harmless on an idle cluster is understood. Try failovers near capacity too.

## What this did not mend

On separate machines the review still saw waits of up to 18 s, after a burst or a fault. There the narrow place is the network: all 9,000 gates share the player's one link, which carries
little more than the rush hour. We played 46,000 taps a second over such a link for 80 s, once for each line below. It carries that, until one burst overflows its queue. Then retransmissions keep it full.

| | The longest wait | Most lines in TCP's backoff, of 18,000 | Packets dropped |
| --- | --- | --- | --- |
| As it is | 42 s | 11,835 | 1.1 million |
| Reno in place of BBR | 21 s | 9,694 | 1.1 million |
| A window of at least 16, so that taps share packets | 60 s | 9,847 | over 1 million |
| Gates that ping only after 5 s, and leave after 10 | 17 s | about 4,800 | about half a million |

None is a cure, and none was committed. We had guessed that BBR was pacing some lines to a crawl, but no line ever paced under 1 KB a second. The last row suggests that
pings and moves to the standby make about half of the trouble, and TCP alone the rest. The next thing to try is a gate that grows patient when a gateway that it has left turns out to be alive.
Until then, **give a link that many gates share room for three times their peak**, in packets. That figure is our advice, and not a measurement.

[037](037-congested-shared-link.md) found the cure, in the gateway.
