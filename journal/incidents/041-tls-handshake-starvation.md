# 041: Concurrent TLS handshakes starved each other

## The problem

In the outage drill all 9,000 gates dial at once when the operator returns. On 32 cores the last of their taps was answered after 2.5 s. Beside the test suite, on 30, it took 6 s,
and the drill missed its target. We blamed the suite. That was wrong: on 30 cores of an idle machine it took 9.7 s.

Each node of a local cluster gets a quarter of the cores, and its handshakes got a quarter of those, rounded down. So 32 cores meant two handshakes at a time, and 30 meant one.
A gateway of the size that we advise, 4 cores, had one too.

One would only have been slow. But a handshake gives up its turn whenever it touches the network, and it then joined the back of the same queue. So in a crowd nobody finished until nearly everybody had.
If that was later than a gate's 5 s of patience, they all hung up and dialled again, and the gateway went on computing handshakes for those who had left.

## The figures

`go test ./internal/node/door -run '^$' -bench Crowd -benchtime 1x` has 9,000 callers dial one door until they are in. It gives up after 30 s.
These are seconds, in three runs of old and new in turn, on 16 cores of a busy machine. *Slower* adds 0.4 ms to each handshake, which about doubles it.

| Turns | Before: half are in | all are | After: half are in | all are |
| --- | --- | --- | --- | --- |
| 2 | 1.5, 1.8, 2.5 | 2.3, 2.3, 2.8 | 1.7, 1.4, 1.5 | 2.8, 2.5, 2.7 |
| 1 | 3.5, 3.4, 3.6 | 3.7, 3.6, 3.9 | 2.4, 2.2, 2.4 | 4.6, 4.1, 4.8 |
| 1, slower | **never** | **never**, after 5 handshakes each | 4.0, 3.9, 4.6 | 7.8, 8.4, 9.2, after one each |

## The options

- **Keep the turn until the handshake ends.** A caller who says nothing would then shut everyone out. Not built.
- **Newest first.** It never serves a caller who has gone, but those who came first would wait for as long as others keep coming. Not built.
- **Those who have begun go first, and those who have gone are skipped.** Chosen (`4cdb7b3`). Only one newcomer at a time may queue for a turn, and an empty write finds a connection that was reset.

It costs something: with one turn the last caller gets in a fifth later than before. So handshakes now get half of the cores, which gives a 4-core gateway two turns.
A flood of handshakes can therefore take half of a node and not a quarter. The sizing advice already leaves a gateway half idle.
