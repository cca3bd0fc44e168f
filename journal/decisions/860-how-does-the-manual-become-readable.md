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
