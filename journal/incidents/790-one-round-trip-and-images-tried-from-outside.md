# 790: One round trip and incremental images, tried from outside

`promisecheck` reached neither [710](../decisions/710-one-round-trip.md) nor [730](../decisions/730-what-should-a-snapshot-write.md): it had no sites, no distance and 5,000 accounts.
It now has three sites 15 ms apart and 70,000 accounts, and its summary counts what shows that those paths ran. In CI only the test of five members has the distance and the accounts, and it requires both counts.

## The runs

They shared a machine with a load of 100 to 400 on 32 cores, so they say nothing of time. Snapshots came after 60 to 200 KB. "Small" is a build whose images begin at 1,000 accounts, with runs of one page and pieces of 16 keys,
and which skips to a checkpoint after 10 entries. Without it a short run has one run of rows, no piece of keys and no skip.

| Seed | | Taps | Answered by a standby | Starts from an image | Broken |
| --- | --- | --- | --- | --- | --- |
| 7901 | Five members, the usual faults, ext4, an agency | 113,164 | 70,390 | 13 | None |
| 7902 | Three, small: outages, old and empty disks, reorgs. One skip | 58,628 | 10,427 | 20 | None |
| 7903 | Three, from `27ebbd79`, ext4: power cuts, old and empty disks, backups | 29,505 | 678 | 27 | None |
| 7904 | Five, small, ext4: outages, cuts, power cuts, full disks. Three staged checkpoints | 58,049 | 2,842 | 43 | None |
| 7905 | Three, no distance, few accounts: 76 reorgs, cuts and outages | 77,468 | 1,559 | 0 | None |
| 7906 | Five, 65,520 accounts at first: a site, two machines, changes of members and of the key, every disk | 68,600 | 23,049 | 7 | None |

A gateway's count begins again when it restarts, so that column is a floor.

## What it did not see

A planted fault had a standby commit whatever it held itself. Seed 7908 passed with it, through 17 kills, cuts and lost sites: none left a leader with one distant follower and the gateways.
The fault `split` does that. With it seed 7909 lost 204 confirmations of the planted build, and opened three second gates. The real build broke nothing.

## What the distance cost the checker

- Downloading the chain one block at a time took minutes, probably because a base node asks its group first. It now asks for 32 at once.
- The model hashed every account at each block. It now keeps the roots of subtrees.

## Open

Seed 7907 (three members, small, `-prune`, ext4, 67 faults with every loss of disks) broke two rows, each by a limit of one minute: `kestrel replay` had not finished some 6,000 blocks, and one archive alone had given 535 blocks, one at a time.
No answer was wrong. The run had idle priority under a load of 300, so whether distance alone makes either too slow is not known. Both limits stay.
