# 162: How long may a dial take?

**This still holds.**

## The problem

A dial had one second, its name's lookup included, and each attempt began afresh ([N640](../bugs/N640-slow-names-kept-every-connection-out.md)).
That second is also how soon a client leaves a dead machine, so it could not simply be dropped.

## Options

| | A slow host | A dead host is left after |
| --- | --- | --- |
| One second | never connects | 1 s |
| A flat 20 s, which an internal review tried | connects | 20 s, or the caller's own limit |
| Double the limit after each timeout; not built | connects | ever longer, since a lost site only times out |
| **Twice what the host last took** | connects at the second or third attempt | 1 s |

After a timeout, one probe for each host waits up to 10 s in the background, only to time the connection. So a longer limit needs evidence, which a dead host cannot give.

A lookup is apart from that limit, is shared, and finishes though its callers have left. A dial waits 50 ms for it if the name's former addresses are known, and then uses those.
To use them at once would send the first dial after a move to the old machine. They are forgotten only if a server says that the name is gone.
Go's dialer races a name's addresses only when it does the lookup itself, so `firstToConnect` does that here.

## What it gains

Twelve real processes in nine network namespaces, called by name. One run each, on a crowded machine. The old figures are the review's.

| | Answers take 1.2 s: before | after | First of two servers dead: before | after |
| --- | --- | --- | --- | --- |
| A restarted gateway serves | not in 60 s | 1.4 s | not in 60 s | 5.2 s |
| A restarted replica | 18 s, 48 s | 2.6 s | 17 s, not in 60 s | 14.2 s |
| `pay` | fails | 2.5 s | fails | 8.1 s |
| `status` | calls live nodes down | right, 1.4 s | the same | right, 5.2 s |

That is the lookups' gain alone. The probe's is that `exit` over a round trip of 1.1 s, with no names, now gets into the queue.

The same run showed that `balance` gave a base node 3 s even when it had nobody else to ask. It now waits for a sole source. With a follower too, it still shows `?` for a slow base node's rows.
