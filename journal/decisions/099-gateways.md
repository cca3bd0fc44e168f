# 099: Why do gates talk to gateways, and not to the sequencer?

**This still holds.**

*Written afterwards.* Gateways were in the design from the start. A sequencer that serves gates itself was never built, so the case against it is made from the costs of its parts, which were measured at different times.

## The problem

Putting payments in order must happen in one place. Holding 9,000 TLS connections and verifying signatures need not, and they cost far more:

| For one tap | CPU µs | Measured |
| --- | --- | --- |
| Executing it | about 1 | `BenchmarkOrder`, in [030](030-sequencer-throughput.md) |
| Verifying its signature in a batch | 13 to 23 | before there was any code ([095](095-signature-scheme.md)) |
| Reading and answering it on bare TCP, with a goroutine for each connection | 59 | before there was any code ([098](098-rpc-framework.md)) |
| All that a gateway does, with TLS | 76 | at 30,000/s, in [031](031-gateway-poll-loop.md) |

## The options

- **Gates call the leader.** This saves a hop and a kind of process. At 76 µs a tap the leader needs 2.3 more cores at the peak, and 23 at ten times the peak, on a machine meant to have 8.
  Each failover makes 9,000 gates find the new leader, and whoever can reach a gate's port can load the machine that holds the sequencer's key.
- **Gates call any replica, which verifies and forwards.** That spreads the work over three machines and no further, since more replicas make a larger quorum. A flood then competes with Raft's heartbeats.
- **A stock load balancer in front.** It can end TLS. It cannot verify signatures, batch taps or send an unanswered tap to the next leader.
- **Stateless gateways.** Chosen. They verify, batch, apply backpressure, and hide a failover by sending again, which is safe because a tap is idempotent. Any number can run, and any may be killed.

## What it costs

A tap makes one more round trip, and waits up to half a millisecond for its batch ([016](016-tap-latency.md)).

The sequencer does not verify signatures, so it trusts its gateways, and only a gateway's certificate may submit taps ([019](019-authentication-and-tls.md)). A gateway that lied could have a forged payment confirmed, which halts the sequencer once its root differs from the chain's.
It could make no such payment final, because base nodes verify every signature again. (The leader now checks each batch before it posts it: see C15 in [the bugs](../bugs).)

The failure of a gateway is now a failover of its own, and has been the harder one: see [034](../incidents/034-long-waits-after-failover.md) and [036](../incidents/036-reconnect-storm.md).
