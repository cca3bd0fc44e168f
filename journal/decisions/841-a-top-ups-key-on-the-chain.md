# 841: How does the chain refuse a top-up's key for a second address?

**This still holds.**

A deposit's [stamp](760-paying-a-top-up-once.md) was looked for only among those to the same rider. Only the log tied a key to its address, so once that was lost the key paid another address too ([796](../incidents/796-tariffs-top-ups-and-the-desk-tried-from-outside.md)).

## The options

| | Against |
| --- | --- |
| Refuse any key whose stamp the chain has | With 34 bits and a thousand million top-ups, one new key in 17 |
| Claim the key first, by a transfer to an address made from it | A second fee and a second wait, and an account for each top-up |
| Hide the key in the signature's nonce | The queue keeps no signatures |
| **Refuse it if the chain has its stamp for another address, and the log does not show that deposit to be another key's** | Chosen |

The stamp also takes the order's five bits of try, so it has 39. A new key is then refused wrongly only if it matches a deposit that the log has lost and nobody has repeated: one in 550,000 with a million of those. Nothing is paid, and the provider is told.

An office now reads the chain before it accepts its first top-up in an epoch. Without that, all that it accepted while it caught up could be refused later, and each would have had a ride on its kept credit.
**The cost:** an office that starts with no base node in reach accepts no new top-up until it has one.

A deposit that a reorg could still undo cannot be seen. So a second address may be accepted in those minutes. The two have one order in each turn, so the chain pays one, and the other is refused when that is read, and its credit taken back.

## The model

A third of the calls now take the key of an earlier one. In the end each key must have one deposit, and every other address no credit, no listed top-up and the answer `key_reused`. 600 seeds pass.

| Planted fault | Caught by |
| --- | --- |
| A top-up that was accepted is never refused | 5 seeds of 40 |
| Its credit is not taken back | 1 seed |
| The log's address wins over the chain's | No seed, so it has a test of its own |
| No reading before the first call | a test of its own |
| Any deposit with the stamp refuses | a test with two keys of one stamp |

The chain shows the amount less what was kept back, and only the log knew that sum. So after a loss the same key and address with another amount is not refused: her credit is made up to the later amount.
