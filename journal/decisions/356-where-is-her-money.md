# How does a page know where her money is?

**This holds in part.** What is ready to spend is now worked out otherwise ([380](380-what-is-spendable-with-no-operator.md)).

Each screen added up a balance and this browser's outbox, so a restored phone hid what was under way ([V2](../bugs/V2-a-restore-hides-money-under-way.md), [V3](../bugs/V3-nothing-left-is-said-of-money-under-another-key.md)).
Now `locate` in `client/whereabouts.ts` is the one sum. Its facts must come from base nodes, since the bugs are worst with no operator.

| Option | |
| --- | --- |
| Ask the follower | Not built. It has a total of deposits and no queued withdrawals, and dies with the operator |
| Download the queue and the burn log | Not built. An entry is 163 bytes, so 10,000 waiting cost each phone 1.6 MB |
| An index by key at base nodes | Not built. It would be new state to keep through reorgs and snapshots |
| Let `GetQueue` and `GetBurnLog` leave out other keys | Chosen. A node reads the same bounded page as before, and stores nothing new |

A page searches each block of a fork once. It does not search a queue of over 25,000, as in a mass exit, and says that more may be under way.

The words are not kept, so a wallet could not see another phone's key. It now keeps their addresses. A thief learns from that which accounts are hers, and can spend from none.

When the operator falls silent, the chain's balance is older than its last word. That word stands until the chain shows the account to have changed.
Keeping the lower of the two for ever would have hidden every top-up made during an outage. That guess failed too, and [decision 380](380-what-is-spendable-with-no-operator.md) replaces it.
