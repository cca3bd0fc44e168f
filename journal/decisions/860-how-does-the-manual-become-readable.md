# 860: How does the manual become both shorter and easier to read?

**This still holds.**

## The problem

The manual had 47,200 words against a goal of 30,000, by `wc -w` over the README, `SECURITY.md`, `CONTRIBUTING.md` and `docs/*.md`. [The last cut](235-what-belongs-in-the-manual.md) had left its sentences terse, and each later change added a clipped line for its rare case.
So a rider's page had 17 statuses before it said how to get money out, and the promises stood in two places, with their limits in four more.

## Options

| | Against it |
| --- | --- |
| Shorten the sentences further | They were already hard to follow |
| Move `protocol.md`, 13,500 words, out of `docs/` | It changes the count and helps no reader |
| Move the runbook's rare disasters out | They cannot be found in the code when they are needed |
| **Give each page one reader, say each thing once, and put a rare case where it is met** | A reader who wants every case follows a link, or runs `--help` |

Only the last was done. What is particular to one command went to its `--help`, where whoever meets the case is already looking. How a node works went to the README beside its code, and what a program's own message already says was dropped.

## What came of it

The manual has about 29,400 words. **That is not all deleted:** about 1,200 went to `--help`, and 5,200 to READMEs beside the code, 1,000 of them the guide to the vectors and the formats that no client needs. The changelog took the upgrade's steps, and went from 5,700 words to 3,300.

Each guide was then followed on a real cluster, by its writer and not by a new reader: `kestrel up` with the commands and a browser, and the example topology on loopback addresses, with a lost site and a restart.

| Found | |
| --- | --- |
| The control room's example wrote a token that its next line refused as `key_exposed` | The page sets a `umask` |
| `init` printed 104 bytes a fare, and the manual 113 | `init` was stale |
| `members restored --help` said that unused tickets die, and the protocol that they work | The help was stale |
| The runbook said both that unposted fares expire after a day, and that nothing expires | The first was true only below protocol 5 |
| Nothing said where `kestrel up` takes a top-up, or serves the control room | The pages say so |

**A wrong guess** was that a careful rewrite loses nothing. An internal review compared the old pages with the new, and found twelve limits and steps that had been dropped or blurred, four of them in the promises. They were put back: our own script had checked only that no documented name was lost.

A second review read the guides as a new user would, and could not follow 21 sentences at one pass, most of them for a word that the page had not defined. Those were rewritten.

The status at the head of each decision was judged from its summary, from which entries today's code cites, and for the doubtful ones from the text. Not every entry was read whole.
