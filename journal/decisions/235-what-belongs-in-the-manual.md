# What belongs in the manual?

**This has been replaced.** The manual was cut again, by reader ([860](860-how-does-the-manual-become-readable.md)).

## The problem

The manual was to have at most 35,000 words, and had 42,603 (`cat README.md SECURITY.md CONTRIBUTING.md docs/*.md | wc -w`, which counts a table's bars too).
Its history had already moved to the journal. What was left over was said twice, or was how this implementation works.

## What was chosen

A fact stays if a rider, an administrator or the writer of a second client acts on it. Otherwise it goes to the README beside its code.

| Page | Words saved | Where they went |
| --- | --- | --- |
| `protocol.md` | 3,700 | The mempool's policy, and how the sequencer remembers and rebases, are in their READMEs. The tables of calls and fields repeated the `.proto` files, and the table of constants the rules |
| `SECURITY.md` | 1,000 | Roles and shares are in `internal/rpc`, and the pages' defences in `web`. `init` prints which secret goes where |
| `bounds.md`, `performance.md` | 800 | Both sized the machines, and disagreed about the disk that a fare takes |
| `gates.md` | 500 | It repeated the protocol's errors, and said "stays shut" in twenty rows |
| the rest | 1,900 | A gate's messages to the office are in `gate`, and the long searches in `lab` |

About 3,800 of those words moved, and the rest were repeats. Shortening sentences was rejected: they are terse already. So was cutting the runbook, whose rare procedures cannot be found in the code when they are needed.

We had expected [the memory table](../runs/memory.md#the-manuals-table) to fall, since replicas and followers keep less of a payment. It rose: the old figure for a replica was for an honest load, and was no bound.

## The trial

The manual's steps were followed as real processes on one machine, with an address for each host, blocks of 500 ms, and neither systemd nor public certificates. Their editor did that, and not a new reader.

| | |
| --- | --- |
| Three sites, an office and a gate | The gate opened, refused a second showing, opened with a site killed, and opened at risk with the sequencer stopped. The books had all three fares paid |
| A cluster of the last release, upgraded with the parties apart and one step back | All 68 payments that the old program made meanwhile succeeded. Sites and an office were then added with `--update` |

The manual had failed to say how to build the program, which port the office has, that `ride` and `books` need `--agency` away from it, and that `pay` needs `--dir`.
It also told a node behind NAT to set `listen`, which `init` does by itself.
