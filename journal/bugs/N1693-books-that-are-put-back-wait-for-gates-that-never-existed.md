# N1693: books that are put back wait for gates that never existed

It is open, and is the other half of [N1544](N1544-empty-books-waited-for-retired-gates.md).

## How it showed

An internal review of the operator's tools retired 130 gates, started the office once on an empty directory, and put its books back. With the right list and no silent gate, `status` said that the list lacked 125, and nobody gained standing. By the code, that lasts for 43,200 blocks, and refunds wait too.

## Cause

An edition has the tally of gates ever enrolled in 8 bits. The empty books' 2 is read beside the real books' 132 as 257.
By reading only, an edition from before more than 127 new gates is misread likewise, if a backup is restored with the present list.

## Why it is open

Books that had really gone on to replace 125 gates would publish the same counts, at the same time. Those gates may hold passages and debts, so whatever ends this wait by the edition alone also lets such books refund or give standing early. No fix was built. These were weighed:

| Option | |
| --- | --- |
| Believe a smaller lead than 127 | It brings back [N1543](N1543-restored-books-miss-a-replaced-gate.md) for a larger replacement, and only narrows this |
| Empty books publish no tally | Every agency begins with empty books, so its backups would miss replaced gates |
| Read the tally beside the roster as it was at the start | It mends only the second case, and misses gates if a long list comes back in parts |
| An edition names its line of books | That would do, but changes the format, and its 64 bits have no room |

## Fix

The office no longer reads anything from a gate's edition ([640](../decisions/640-how-does-the-office-answer-from-the-log.md)). `TestBooksThatArePutBackWaitForNoGateThatNeverExisted` passes.
