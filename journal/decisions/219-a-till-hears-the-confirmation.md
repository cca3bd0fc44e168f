# How does a till hear of a confirmation?

**This still holds.**

## The problem

A till knows its payee and its order, and not the payer or the ID. Only a follower could look a payment up by those, a block or two late ([N772](../bugs/N772-a-till-was-slow-and-took-any-amount.md)). The target is one second.

## Options

Only the last was built.

| | What goes wrong |
| --- | --- |
| Watch the confirmed balance | It names no order, and two tills share one |
| Have the rider's wallet tell the till | Only our wallet would, and they need somewhere to meet |
| Have gateways note what passes | The rider's is seldom the till's |
| Index all that is not final by payee and order | Every fare pays for it: a second table of 13 million entries at 100,000 a second, in the replicated machine |
| A call that waits at the leader | The relay, the gateway and the leader each bound the calls in flight, at 64 for a gateway's questions. Waiting tills would use those up, or need a stream and a table at each |
| **The leader notes collects for the bills that it has been asked about, and the till asks twice a second** | Half a second at worst, and two small calls a second for each till in sight, of the 1,000 that a follower relays |

## Why it is sound

The table is a hint, outside the machine and the log. A payment is reported only after a read index, and only if the machine still has its ID as confirmed, so it is as true as `GetConfirmation`.
An empty answer promises nothing, so it takes neither the read index nor the machine's lock. The till goes on reading its follower, which has whatever the leader missed: a payment before the first question, or across a failover, or after a flood of 65,536 other bills within half a second.

## Measurements

On three cores of a machine whose load was 150.

| | |
| --- | --- |
| From the wallet's "confirmed" to a green notice in Chromium: `kestrel up` with 2 s blocks, 32 sales at random moments | 27 to 515 ms, with a median of 316 |
| The same before, 16 sales, in [an earlier trial](../incidents/138-a-day-as-a-vendor.md) | 2,240 to 3,740 ms |
| What a full table adds to an admit: `go test ./internal/sequencer -run none -bench MatchingBills`, once | 2 ns |
| To a collect | 228 ns |
