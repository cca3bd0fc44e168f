# A backup could miss a phone that held money

## How it showed

The review of c93af6f found it.

A phone was restored while the phone before it had only just been paid. A reorg then took that payment, or the opening fee took the whole of it.
When the new phone was lost in turn, the backup found only phone 0, and the money on phone 32 looked lost. The command line had the same fault.

## Cause

A new phone took a number up to 20 past the last used one, and a search stopped 20 past the last used one. That is sound only if a used phone stays used, and it need not.

## Fix

A search now goes on for 60 unused numbers. A new phone still goes at most 20 past the last used one, and now also at most 60 past the last *lasting* one: a phone with an account
in the rollup as a base node has executed it, which nothing can undo. By induction a search reaches every lasting phone, and so every new one, however many of those between cease to count.
A longer search alone would have survived only so many in a row. If the limit leaves fewer than 20 numbers above the last used phone, the pages draw among unused ones below it.

## Cost

A search asks about 60 keys where it asked about 20. Section 3 of the protocol has the new rule, which finds every phone that the old one made.
A backup file that was saved earlier has the old search in it; its words, given to a base node's page or to the command line, get the new one.
A seed whose phones have had only base money has no number past 59 until one of them has been topped up.

## Tests

The three tests called "the backup finds a phone, though…" in `web/test/backup.test.ts`, and `TestAPhoneIsFoundThoughAReorgEmptiesThoseBeforeIt`.
