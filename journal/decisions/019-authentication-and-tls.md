# 019: How are peers and clients authenticated?

**This still holds.**

## The problem

The system first ran in plaintext, with two tokens. Reading it as an attacker would turned up four things.

1. Anyone who could reach a peers' port could speak Raft.
2. A peer says in its greeting which member it is, and its messages count as that member's. Plain mutual TLS would have
   left that alone, and one member's key could have cast a majority's votes.
3. One administrator's token lay on base nodes and sequencers alike. The operator, who is trusted with nobody's money,
   could reorg the base chain and change its members.
4. One forged signature makes a gateway check its whole group again, one by one, and forgeries are free.

## The decision: find out who is calling before any server sees the connection

| Option | For | Against |
| --- | --- | --- |
| TLS settings in each server and client | the usual way | Raft, HTTP/2 and the gates' upgrade each need it, and each its own limits; a silent stranger takes one of the Raft transport's 256 slots |
| a second port for nodes | simple rules on each | more addresses in every file, and still no plain `curl` on loopback |
| one listener in front, and one dialler behind | the servers and the Raft transport do not change | ours to get right |

We took the third: `internal/node/door`. It looks at the first byte to tell TLS from plaintext, and at the server name to tell
a node from the public, so no browser is asked for a certificate. Between nodes no protocol is negotiated, so the code on
both sides sees an ordinary connection. On a peers' port the door reads the greeting, compares it with the certificate,
and hands it on unread. With that comparison, the check of a peer's group and the check of a gateway's role taken out
together, the tests on real processes reported all three.

The base chain and the operator each have an authority and a token, and nodes hold only a token's hash.

## What TLS costs

In one process, over a pipe, both ends together, in CPU time, two runs each:

| | handshake | heap for the connection | a 200-byte message |
| --- | --- | --- | --- |
| X25519 with ML-KEM, Go's default | 771 and 855 µs | 14.0 KB | 2.0 µs |
| X25519 alone | 532 and 511 µs | 9.8 KB | 1.9 µs |
| no TLS | | | 1.1 µs |

A tap hardly notices. A handshake costs as much as hundreds of messages, and thousands come at once when a gateway dies.
So a gate's stream uses X25519 alone: what it carries is posted for all to read two seconds later, and has nothing to fear
from being decrypted in twenty years. Everything else keeps the default. Handshakes also take turns on a quarter of the
cores, and give up the turn while they wait for the network.

Before that change, with 9,000 gates on two gateways, a gateway's peak memory was 332 MiB with TLS and 269 MiB without:
14 KiB a gate. The machine was far too busy for the waits in those two runs to mean anything.

## Forgeries

| Option | Why not |
| --- | --- |
| hang up on a forger | an honest gate passes on whatever a phone gives it |
| mark a stream at its first forgery | thousands can be queued before that verdict, and a new stream is clean again |
| a queue for suspects | it fills, and then an honest gate that is under suspicion gets `busy` |

Instead a request joins a group against a stake, taken from its stream's credit when it arrives and lost if it is forged.
With no credit it is first checked alone, on the goroutine that reads its stream. That needs no queue: a flood backs up
into the forger's own socket, and streams take turns, one request each. Every forgery is still told `bad_signature`.

At first the stake came back only with the sequencer's answer. A profile of an overloaded gateway showed 30% of its time
in checking alone: slow answers had tied up honest gates' credit, and the dearer check made the answers slower still. Now
the stake comes back as soon as the signature is found good, and a request that was checked alone is not checked again.
A new stream's credit went from two stakes to four in the same change, so it can spoil four groups and not two.

## A wrong guess

We expected slow readers to be harmless, as each has a bounded outbox. Writing the siege showed otherwise. To fill its
outbox a slow reader sends tens of thousands of tiny requests a second, and nothing bounded how fast a gateway would read
and refuse those. It now reads at most 1,000 such messages a second from a stream. The small runs before and after were
on a busy machine, and do not show what that is worth: the honest p99 was 29 ms and 74 ms, on 300 taps each.

At a fifth of full size, on the same busy machine, all 30,000 forgeries were answered, and the honest p99 was 24.6 ms
during the siege and 32.6 ms before it.
