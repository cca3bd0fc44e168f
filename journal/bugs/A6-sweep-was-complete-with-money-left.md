# `sweep` said that it was complete while money was still on the lost key

## How it showed

The review of c93af6f found it.

An internal review found three ways in which `sweep` printed "Nothing more can be moved" and exited with 0, so that the rider left money to the thief.

- Its transfer was one block deep, and a reorg gave the money back. That happened to a key with only base money, and to a sweep that was stopped in its last step and run again.
- A withdrawal that was not yet final stayed behind, if the key had exited before. `kestrel exit` said "There is nothing to take out" in the same case, and for any
  key with no rollup account that a withdrawal was on its way to.
- On a chain with no room for the recipient's account, the last claim paid the lost key. `kestrel claim` also said that it had paid the recipient then.

## Cause

The sweep waited for what it had sent itself, and not for a state of the chain. It claimed after its last transfer, and a claim can pay the sender.
The exit listed burns when it began and when an exit became final, but a burn is listed only 64 blocks after it has left the account.

## Fix

After its exit, the sweep looks at every block: it claims the burns of both keys, and then transfers the base balance. It ends when it has found nothing to move
for 40 blocks, the balance in the newest fixed block is only dust, and the burns that were final by then are paid for good. Its transfers take the chain's own next nonce, so that a repeat takes the place of one that a reorg dropped.
If the recipient has no room, the transfer is refused, and the sweep ends with `account_limit` and says where the money is.

The exit notes a block, since its start, in which the account was empty, and does not end until it has listed the burns with that block final.
It need not wait if no batch has been posted since the last block that its listing covered. It now names a block that no reorg can reach, `as_of`, as the one at which the account was empty.

`claim` looks at the recipient's account afterwards. If there is none, the payout is marked `returned`, and the command ends with `account_limit`.

An internal review then found two faults in the first fix. The sweep waited for a tip that it had seen to become 40 deep, and none does while each reorg is deeper than the blocks
since the last, so it never ended. And `claim` went by the recipient's balance, so it said "claimed for" her when a burn of exactly the opening fee had gone back to its sender.
A base node's answers could settle neither question, so `GetBaseAccounts` now also gives `fixed_balance` and `exists`.

## Cost

On a busy chain, an exit with nothing to take out, or one that is resumed after its burn was processed, takes up to some 70 blocks where it took up to 40.
A whole exit takes no longer. A sweep with nothing to move now waits 40 blocks at its end, and one with a last transfer waits 40 where it waited 64.
The JSON of `exit` gains `as_of`, and that of `claim` gains `returned`.
`GetBaseAccounts` gains two fields, and two lookups for each key. An older base node leaves both zero: a sweep then ends in doubt ([N263](N263-sweep-believed-an-old-base-node.md)),
and `claim` calls a burn of exactly the opening fee returned.

## Tests

`TestSweepIsNotUndoneByAReorg`, `TestSweepEndsThoughReorgsNeverDo`, `TestAClaimOfJustTheOpeningFeeSaysWhoWasPaid`, `TestSweepTakesAWithdrawalThatIsNotYetFinal`, `TestTheWalletDoesNotSayThatARecipientWithNoRoomWasPaid` and `TestAClaimThatPaysTheSenderSaysSo`
in `test/`, and `TestAWithdrawalOnItsWayIsWaitedFor` in `internal/wallet/exit`.
