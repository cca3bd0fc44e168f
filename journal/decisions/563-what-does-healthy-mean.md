# What does healthy mean?

**This still holds.**

## The problem

It meant that the nodes answered. `status` said so with 8,998 of 9,000 gates silent, with a payee that could not be paid, and with a gate that refused everybody.

## Options

| | |
| --- | --- |
| Work it out from the journals | They have every tap, but a gate whose journal is stuck is the one to hear from. A quiet gate sends one only every five minutes, and the office would have to keep up |
| Give each gate `/metrics` | Prometheus cannot reach a bus, and 100,000 targets with a series for each reason are too many |
| A signed heartbeat, held in memory | It also carries the time back. It is lost at a restart, and comes again within 20 s |

We chose the heartbeat. `internal/office/control` reads none of the books. Its summary names ten gates for each fault, so its size does not grow with the network.

## What 100,000 gates showed

The first run at that size, beside `kestrel up`, took only about 30 heartbeats a second. The console added its two gates to a copy of the whole list at every call. It now copies only a list that has changed.
On that starved machine the summary was also far older than the page's own rows, since it was kept for twenty times as long as it took to make. It is now kept for at most 5 s.

## Choices within it

- **Commands ride on the reply,** so they need no connection of their own. A hold has an end, so that a bus which is cut off does not stay open. The list of revoked phones is sent only to a gate that names another.
- **Off is not silent.** Buses park, and a gate may be run once for each scan. A gate says that it is stopping, and only that is stored.
- **Refusals are counted by rider,** so one rider who tries ten times is no fault of the gate's. The window is rebuilt from the journal at a start.
- **Names need a token,** since a cheat would like to know which gates are cut off.
- **An unopened payee counts once a gate is enrolled,** because the manual has the office started first.
- **A slow disk** is one that takes ten times as long as a peer's, and over 50 ms, or else 500 ms. A fixed limit alone would blame every member on a busy host.
