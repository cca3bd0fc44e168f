# N420: a claim did not mention the opening fee

## How it showed

An internal review of the clients withdrew 5.00 to a new key, on a chain with an opening fee of 1.00. `claim` printed "claimed 5.00" and `exit` "Took out 5.00, for good", and the key had 4.00.
The exit page likewise showed the whole amount as being in her base account, and said that it cost nothing.

## Cause

All three report the burn's amount. The base chain takes the opening fee out of a claim that opens an account (protocol.md, 10.6).

## Fix

For a key with no rollup account, on a chain with such a fee, all three now name the fee, and say that it comes out of money that opens the base account. `claim` also prints the balance that the key then has,
as `exit` does, and has `base_balance` in its JSON.

They say "if", because no base node says which transaction opened an account. A look beforehand could not tell either: the claim may be an earlier command's or anyone else's, and a transfer or a reorg may come in between.

## Cost

The amounts, and `claimed` in JSON, are still those before the fee. A key that only ever has a base account reads the sentence at every claim. One that gets a rollup account between its claim and the report does not read it.
No call to a node was added.

## Tests

`TestAClaimAndAnExitMentionTheOpeningFee`, in `test`, and "the exit page says that the opening fee comes out of a withdrawal to a new key", in `web/test/fees.test.ts`.
