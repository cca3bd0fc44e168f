# 111: How does the sequencer make a decline, or a drop, last?

**This has been replaced.** A refusal is posted as a void ([511](511-where-is-a-verdict-made.md)).

## The problem

A refusal was only the sequencer's memory. A flood pushed it out (N314), lost disks erased it, and it never bound the queue or another attempt (N365). So was a drop, which made a backup
leave out all that it had not posted (N472), and so lose fares when a thief's batch looked like a backup (N476). With orders, a try that fails on the chain is used. The sequencer has to put it there, and keep it there through rebases.

## What a rebase does with a failed try

A batch now lists its failed tries apart from the junk that an adopted batch may hold. The book of drops tells the two kinds of failed try apart.

- **A drop is posted again whatever comes of it.** It may succeed in a second rebase. Leaving it out instead would let a backup charge it after the drop was certain.
- **A decline is posted again only if it still fails.** If a top-up has come ahead of it, no batch can hold it without charging it. It goes in a book of *withheld* declines, by sender and order.
  That is apart from the book of drops, because declines cost nothing and must not push drops out.

Since a second rebase can revive a drop, no refusal of that try would be true while the drop is provisional. A tap of it gets `outcome_unknown`. The next try can be signed at once.

The first plan was to remember no refusal of a try but `unknown_payee`, and to skip the traces. That would have charged a copy once a flood had pushed the refusal out. Traces apply to tries too.
`nonce_used` and `spent` are remembered as before, for a rebase can reopen an order.

Before it knew that orders were on, the first version judged a try like a plain request. But a wallet can see the appointment before a sequencer that lags. In 2 of 500 new seeds of the simulation,
a try was told `unknown_account` and later charged. At the newest level such a try is now `too_early`.

## A flood of declines

A posted decline takes a new signature by an open account, as a payment to oneself does. It has no attempt, which pays for the longest amount. A declined burn is larger, so it uses the burn's allowance.
But a flood that used to cost no space could now fill the backlog, and shut the gates. None of the first three remedies was built:

| Option | Why not |
| --- | --- |
| An allowance for each account | Accounts cost 1.00, so it bounds nothing in all. And a busy sender that runs dry would stop hearing why |
| A budget for each block | It turns declines away while the chain has room to spare |
| No declines once the backlog is large | In a base outage honest fares make it large within seconds, and every rider with no money would get no verdict |
| **No declines once unposted declines could fill a block, or an eighth of the limit** | Chosen. By default that is some 500,000 of them, which only a flood reaches. Funded fares go on |

## What the tests found

`TestRandomHistoriesOfOrders` passed 180 seeds: 5,942 tries paid, 8,526 declined, 998 dropped for certain, and 153 restores. Eleven declined tries were paid by the queue after a rebase, which is P7's exception.

We had taken that exception to end with the rebase. The simulation showed that it does not: a try was declined in block 22, withheld in block 101, told `declined` again in block 142, and paid by the queue in block 151.
No rule can stop that while only a real failure uses a try, and giving no verdict would leave the rider waiting for a day. It is a stated limit. The observer now dates a repeated refusal by the first one, for a charge by the queue only.

Four planted bugs each leave out one clause: `decline-is-not-posted`, `rebase-charges-declines`, `rebase-forgets-declines` and `drop-is-not-posted`. The cost to a tap was not measured.
