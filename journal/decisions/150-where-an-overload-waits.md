# 150: Where does a gateway keep an overload?

**This holds in part.** The one queue holds. The gateway now also refuses on arrival, and names a pause ([720](720-how-do-riders-pass-in-an-overload.md)).

## The problem

At three times capacity an internal review found that under a tenth of capacity was served within 500 ms. A tap could wait in its socket, for a check of its own, before the verifiers and behind the sequencer.
Each place had its own limit, the limits corrected each other, and only some knew how old a tap was. So the cores went on taps whose riders had left.

## The choice (ba8d2f28)

Reading never waits, and the verifiers work only while the uplink has room. So whichever is short, the gateway's cores or the sequencer, the excess lies in one queue, where nothing has been spent on it.

- **The limits are times,** since a length that is 100 ms on one machine is a second on another. The uplink's window is what the sequencer answered in the last 100 ms, plus the distance.
- **Once admits have waited 100 ms the newest goes first.** Collects keep their order, for nobody stands waiting and a payer's may depend on each other.
- **A tap is shed after 200 ms in a crowded queue,** or when half of the time that it came with has gone. The sequencer drops one that is out of time too, by a deadline on its own clock.
- **Addresses take turns,** which replaced a separate table of shares.

## What failed

- **A window that counted only what the sequencer had.** Seven verifiers on a quarter of a core held 600 ms of work that no limit saw. They now count (9c1f3b17).
- **Ordering admits by a guess at when each rider came,** so that a retry would not pass for new. It is in 9c1f3b17, served no more riders in time, and went in 4f430209. Its figures were not kept.

`TestAtThreeTimesCapacityEveryTapIsServedOrToldBusyInTime` holds the queue to this on a simulated clock. [165](165-what-a-fault-costs-a-rider.md) has the runs on real processes. The parts were not timed one by one.
