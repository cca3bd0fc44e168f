# 027: Throughput collapsed under overload despite bounded queues

## The problem

Overload had been tested on one gateway, with gates that never gave up. It said `busy` and stayed small, so we thought the matter closed.
`kestrel drill overload` does it to a whole cluster, on two cores, with riders who leave after 3 s. No promise broke. But in its first run, of 30 s, confirmations fell from
27,000 a second to some hundreds, 60% of all taps ended as "outcome unknown", and waits took 10 s to settle afterwards. The cluster was working flat out, for riders who had gone.

## What was wrong

- **Queues were bounded by length.** On a slow machine a full one is seconds long.
- **`busy` came after the signature check** for a stream with no credit, and a long queue uses up every stream's credit.
- **One success made a gate send all its waiting taps again.** That suits an outage, and multiplies an overload.
- **The oldest waiting tap went first,** and under overload it is always about to expire.

## What was tried

Each line is one flood of 30 s and 1.4 million taps. Other work took up to half of those two cores, and a different part each time, so only the large differences mean anything.

| | Confirmed | Unknown |
| --- | --- | --- |
| As it was (2 s blocks, so no settlement yet; the others had 500 ms) | 269,226 | 835,750 |
| `busy` while the oldest in a queue is late; two retries for each success (three runs) | 232,369 to 458,873 | 288,601 to 470,501 |
| In place of that switch, a limit of 400 ms of recent work | 432,027 | 370,539 |
| and no retry in a tap's last second | 276,865 | 324,066 |
| and `busy` for a stream that single checks hold up | 415,678 | 139,235 |

The switch was simpler, and was never committed. While it was off, the readers let in thousands of taps before a checker could run and turn it on, and whole groups then timed
out inside the gateway. The limit is in force only while answers are late, so a burst or a failover meets none.

## The cure was at the gate

With all of that, three floods of four minutes still collapsed. Saying `busy` costs a gateway a read and a write. If it lacks the processor time even for that, taps grow old in
the sockets, where it cannot see their age, and all that it confirms is stale. One run had two minutes in which no rider got a confirmation.

Only the gate knows how long a tap has been out. So it now keeps a window, as TCP does: none at first, half of what is on its way whenever an answer takes 600 ms, and one more for
each answer within 300 ms. A failover is too short to touch it. What the window keeps back fails with a sure "try again", which is better for the rider than "unknown".

| Four minutes at 45,000/s | Confirmed each second | In the worst 10 s | Unknown | Not confirmed afterwards |
| --- | --- | --- | --- | --- |
| Without the window | 2,305 | 0 | 8,320,355 | 1,356 |
| With it | 14,315 | 8,872 | 458,605 | 0 |

The comparison flatters the window: both runs shared the machine, but the first lost much more of its two cores to other work. A gate that does not use our client
gets no such help, so [the guide](../../docs/gates.md) asks the same of it.

## Later: a gateway that never fills

`TestThreeTimesCapacityIsShed` turned out to fail on two and four cores. CI had not seen it, for it is skipped under the race detector. With few cores the sweep ran only as often
as the checkers let it, so the gateway took in just what it could do, and the flood grew old in the sockets. Now a stream with more to read that waits over 10 ms for its next turn
counts as held up, and is told `busy`. We first tried more threads, and then shedding once a socket had not been empty for a second. Neither changed anything.
