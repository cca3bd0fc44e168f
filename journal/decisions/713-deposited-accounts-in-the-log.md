# 713: Can the log name an account that a deposit opened by its index?

**This still holds.**

## The problem

At 100,000 taps a second the leader sent 80 MB a second with deposited accounts, and 54 with those of the genesis ([690](690-where-does-a-taps-time-go.md)). A real chain has only the first kind.
[188](188-preparing-taps.md) had kept their whole keys in the log, since a rewind to a checkpoint can come between proposing an entry and applying it. Every replica then looked both keys up.

## The choice

Deposits number accounts in the queue's order, and only fixed entries of the queue reach the machine. So an index never names two keys. A rewind can only take it away.

- The leader names any key in a whole page of its directory by index. The newest, fewer than 4,096, go by key as before.
- A replica prepares an entry by the keys that its machine had at any earlier one. If those fall short, it prepares again as it applies.
- If the machine lacks the index even then, that tap hears `unavailable`, on every replica alike. If it has the key and the account is not open yet, the tap is judged as if it had named the key.

With indexes of four bytes, a tap between two deposited accounts is 58 bytes shorter, in the log and to each peer. Standbys look up no keys. The guesses that a state had to confirm are gone.
On the machines of 690, at the same rate, the leader then sent 52 MB a second, in one run of e3cfe67a.

## Not built

**Sending each entry once to a site,** for its first member to pass on. That saves one copy in four, adds a hop for the member that would otherwise answer as soon, and makes one member's fault another's.
