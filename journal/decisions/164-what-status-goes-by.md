# 164: What does `status` go by?

**This still holds.**

## The problem

It asked each node whether it was ready, and compared heights. So it said `healthy` in four kinds of trouble ([N642](../bugs/N642-status-said-healthy-in-trouble.md)), and a node that was `waiting` sent its reader to a table in the manual.

## Options

| | |
| --- | --- |
| More fields in `GetNode` | Each fact would be exported twice, and could differ from what the alerts see. A released node would give none |
| Make such nodes not ready | Clients and proxies would leave a base node that is short of disk, just when it keeps its room for their exits |
| Send a tap and time it | It needs a funded key, and one tap shows nothing of a tail |
| **Read `/metrics`** | One source with the alerts. A released node already gives its disk, backlog and waits |

Only the last was built. Counters need two readings, so a gateway that has gates costs one second. One second is a poor sample, so it counts from 5% and 11 taps, where the alerts take 1% over minutes.
A stranger can make a gateway shed taps, so load alone is never `failing`. Metrics that do not come in time are a finding, or an overload would hide itself.

All is gathered first. `assess` is then pure, and is one table of checks in the order in which an administrator should read them.

## The age of unposted fares

`kestrel_base_posting_lag_blocks` was 0 with 650,000 fares unposted. The first guess was that old fares were sealed under fresh clocks. A run showed a plainer cause:
that lag is 0 for a chain's first 64 blocks, whatever happens, and the review's runs were about that short. Later it still takes 16 blocks to count. The backlog's size alone cannot tell either: 54 MB is three blocks at 100,000 a second.
The sequencer now notes how many bytes joined the backlog in each block, and takes posted bytes from the oldest.

## On real processes

One run each, on a crowded machine.

| Trouble | It said |
| --- | --- |
| None, at 500 taps a second | `healthy`, 4 times of 4 |
| Every replica runs 30 ms in each 230 | `taps_slow`, 2 of 2, pointing at the sequencer |
| 15,000 taps a second, with all nodes on part of one core | `overloaded` and `taps_slow`, 4 of 4 |
| Batches are lost on their way for 14 s | `fares_unposted`, 7 blocks old, while the chain's own lag was 0 |
| A production chain on 3 GB disks | `no_room_for_batches` 3 s after its start, with the GB needed. `healthy` 1 s after they grew |
| The site with both leaders is cut off and killed | `site_lost`, and nothing else |
| Then a second replica crashes | `no_gateway`, with the member to bring back |
| One gateway of two runs 30 ms in each 230 | **`healthy`, 2 of 2** |

`leader_late` came up in none of these, and has only its row in the tests. The last is a miss. A gateway times a tap from when it reads it, and gates leave a slow one, so only gates know of such waits.
