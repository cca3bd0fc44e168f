# Which releases may run together, and what is left of levels?

**This still holds.**

## The problem

A base node could run beside two earlier releases. For the first of them it wrote a second kind of snapshot, refused appointments in three places,
kept more disk in reserve, and switched off pruning, shelving and the reuse of log segments ([107](107-base-level.md)). Most of its tests began at that level, so they ran code that no new chain uses.

## The options

| Option | What it costs |
| --- | --- |
| Keep levels | Every later change must work at each of them |
| Convert old directories offline, with a frozen program | A second module, and a tool that each administrator must run at one log index |
| **Read everything, write one format, and roll only from the last release** | Chosen. An upgrade from the two older releases stops the cluster for one restart |

## Why old logs still replay

The base level changed one thing in what a command does: below it, an appointment was refused. But the intake refused those too, before the log, and the first release could not decode one.
So no log holds an appointment before its `RaiseLevel`, and that command can change nothing. It is still decoded. A snapshot with no level in its head is still read, and the next one replaces it.
The directory is marked when it is opened, before anything new is written.

The sequencer's levels do change what commands do, so they stay for as long as that machine does.

## What `finalize` is for

It is the one check that every node runs this release, which each shows as `max_level` 4. The appointment that begins protocol 5 makes the same check.
That appointment needs the cold key, which is kept offline, so `finalize` does not make it.

## What was not done

- Nothing stops a node of an older release from connecting. The peers' protocol has one version in all three, and the last must go on connecting.
- `27ebbd79` at base level 1 would refuse an appointment that this release takes. The first one needs the base administrator's token and that check, so the manual only says to finish the earlier upgrade first.
- The Go client still refuses a follower that ignores the time from which a feed is to start. Without that, somebody else's old follower would give a wrong feed.
- `lab/released` still builds the two older releases. Tests need them to write browsers' stores and archives, and as riders' wallets and gates.

## Tests

`TestAClusterOfTheLastReleaseUpgradesUnderLoad` rolls from `27ebbd79`, and `TestTheTwoPartiesTurnOrdersOnUnderLoad` restarts a cluster of `a67a205` and takes it through the later steps under load.
`TestWhatTheLastReleaseStoredOpensWhole` and `TestEachReleasesClusterOpensWhole` open what all three stored.
