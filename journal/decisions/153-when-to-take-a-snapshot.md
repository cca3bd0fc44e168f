# 153: When should a replica take a snapshot?

**This still holds.**

## The problem

A snapshot came after each 256 MiB of log. When an internal review killed every node after 120 s at 10,000 payments a second, the replicas had none yet and replayed for 10 s. Taps were quick again after 16.5 s.

## Options

1. **Fewer bytes.** Not built. Bytes say little of how long a log takes to apply on a given machine, and a large state would be written over and over.
2. **Time the work** (ac24285f, chosen). The apply goroutine adds up how long its entries take, which is about what a restart would spend again. Past `SnapshotAfterWork` it asks for a snapshot,
   but never before twice the time that the last took to save. So a large state is saved seldom, with no setting. The bytes remain as a bound on the disk.

A snapshot is local, so it does no harm that members measure differently. Each waits for up to a quarter more work, at random, so that they do not all write at once.
At first that was a quarter more bytes. But the commands of a rebase are much work and almost no bytes, so no snapshot came in one.

## A wrong guess

That only saving needs timing. A replica that had just restored a snapshot knew no cost, and saved another while it was still catching up. The time of the restore now stands in (52f13f08).

[165](165-what-a-fault-costs-a-rider.md) has `all-restart` since, and `BenchmarkRestart` in `internal/sequencer` times one replica.
