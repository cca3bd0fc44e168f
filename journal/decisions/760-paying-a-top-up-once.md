# How is a top-up paid once, when the books can be lost?

**This holds in part.** The turns hold. The chain now also refuses a key for a second address ([841](841-a-top-ups-key-on-the-chain.md)).

## The problem

Nothing said how real money gets in. Tried as a new user would, the first ride took 136 s, of which 128 s was the wait for a deposit from a "base account" that she had never opened.
A payment provider must be able to say "I took 20.00 for this address" as often as it likes, to any office, and before or after a restore. The log is only ever behind ([640](640-how-does-the-office-answer-from-the-log.md)), so "it is not in the log" never shows "it was not paid".

## The options

Only the last was built. The others fell to a counterexample on paper.

| | Why not |
| --- | --- |
| Store the signed deposit, and then send it | A restored log signs another, and both are paid |
| The same, and after each new epoch wait until all older deposits are dead | Every restart holds top-ups for over 64 blocks, and an office that still has the old log pays again |
| A plain nonce from the caller's time and key, with no expiry | The bytes are a pure function of the call. But the agency's account keeps at most 1,024 gaps, so a call that is late closes unpaid. Its next nonce must then lie in the future, which closes the present's |
| An order from the caller's time | No map from time to height is the same on every fork |
| Turns of 1,024 blocks, as returns have | Random numbers within one turn leave more gaps than the account keeps, at one top-up in two seconds |
| **Short turns, each top-up with its own phase** | Chosen |

A top-up's provider and key give it a lane of 64 and a 28-bit number. Its order's height is the last block of its lane, and it expires 23 blocks later. So when the next turn begins, 41 blocks lie on that expiry, and the chain itself says for good whether it was paid.
No office remembers what it has sent. An order that was crowded out of the window is the highest at its next turn.

**The cost** is a wait for the turn: none for 23 lanes of 64, and at most 41 blocks, which is 13 on average. She does not wait, since the office keeps back one entry charge as prepaid credit, which earns a permit. A cheat gains nothing, since the permit stands on her own money.

## The model

`internal/office/topup` runs three offices on the chain's real rules. Any call to the log or the chain may fail before or after its effect, with others acting in the middle of it. Logs go back, are lost, and are replaced while other offices keep the old one. Every deposit ever signed may be sent again, or put in the first block of a 40-block reorg. The entry charge changes.
At the end each call is repeated once, and each must have one deposit, which with her credit makes its amount.

**It found a wrong answer** at seed 536 of 600. The log went back between storing a top-up and crediting what was kept, the charge then changed, and the repeat counted on a credit that was not the one booked: 0.16 for 0.18. A top-up, its place in its lane and its credit are now one append, which the log refuses whole if another office is first. 2,000 seeds pass, and CI runs 40.

| Planted fault | Seeds of 40 that fail |
| --- | --- |
| A deposit lives 8 blocks longer | 12 |
| The chain is read 20 deep, not 40 | 25 |
| An office keeps its place on the chain through a restore | 34 |
| The log goes back between reading the chain and reading a lane, unnoticed | 1, and at first none. So another test restores the log at each step of a call, and that fails too |
| Credit that a lost log never kept back is not taken back | 34 |

## What stands in the way

- A base chain so full that no deposit gets in within 24 blocks pays no top-up until that ends.
- What was kept back is only in the log. After a restore it comes back when the provider repeats the call.
- An empty log reads the whole queue from the first block before it pays anything.
- One entry is kept back, so a second ride within about three minutes must wait for the deposit.
