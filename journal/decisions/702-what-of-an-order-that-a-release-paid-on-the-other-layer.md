# 702: What of an order that a release paid on the other layer?

**This still holds.**

[630](630-an-order-names-its-layer.md) kept an order to one layer by its name, and deleted the question to the other layer. But `27ebbd79` had named every order `ord1…`, and paid it on either.
[693](../incidents/693-a-second-reading-of-the-wallets-and-drills-tests.md) read three faults there. Each now has a test.

## Another device pays it again

| Option | |
| --- | --- |
| A step in the changelog | It leaves a second charge under default settings |
| Ask about every named order, as that release did | Every bill needs a base node again, for good, and a crowded base window stops bills that nobody paid |
| Refuse every order from before the upgrade | Tills and payouts that are under way cannot finish |
| **Ask only about orders below the chain's first height of version 5** | Chosen. A new chain asks nothing, and an upgraded one stops asking within a day |

A closed order ends with 4 and not with 1, since no node finds a transfer by its order: it may have been paid, or forgotten. A wallet with only a gateway learns that height from `GetConfirmedAccount`.
A payout asks about the rows that a release signed, on either layer, and pays the others. The pages ask too.

Two cases are left, as they were in that release or by a wallet that was not upgraded: a request that is still on its way, and an old program that pays a later order by transfer. The changelog says to upgrade every wallet first.

## A payout that never finished

The converted outbox kept a row's order on the layer of its newest try, so each press was turned down. Now a try there that has paid the row's payee and amount counts as the row.
One that is refused or dead gives the order back to the row. One with no verdict holds the row until it has expired, and says so. A new order would have been simpler, but the row's own earlier try may have been paid.

## One order for two payees

A record has the terms of its newest try, and the stop of a command with no order looked only at those. It now looks at every try, in both languages.

## Words

A statement gives `base1…` for a deposit between two keys, as `status` does. The followers' API keeps `ord1…`, which released programs parse. The pages say that money "is being withdrawn" until it has reached the base account.
