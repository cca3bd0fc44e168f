# N432: two machines with one key both reported success for one payment

## How it showed

An internal review of the clients found it, with no fault. Two wallets with one key ran `kestrel transfer carol dave 10`, half a second apart. Both ended with 0 and printed one ID, and dave got 10.00: 4 tries of 4.
`pay`, started at the same instant, did it in 3 of 4. No money is lost, but one bill is unpaid.

## Cause

Both take the network's next nonce and the same expiry, and signing is deterministic. So they sign the same bytes, and the second is answered as a resend. N90's guard knows only its own outbox.
For a request that goes to the base chain the window is a whole block.

## Fix

The command line shortens the life of a transfer or a deposit by up to 4,095 blocks, by a checksum of the host's name and the wallet's path. The two then differ, and one fails with `nonce_used`.
The offset is the same for all that one wallet signs, so the guards that compare its bytes are as they were.

## What that left open

The same bytes must be answered alike however often they are sent, or a lost answer could not be asked for again. So two orders must differ in their bytes, and a request has no field to spare.
The only ones that a wallet may choose are the nonce and the expiry. Each way to vary them was considered, and none of these was built:

- A random nonce would slide the window past the other machine's requests, and a repeat from another device would no longer share a nonce with the request that it repeats.
- A payment or burn has no room in its expiry. A shorter life keeps it out for longer after lost disks (B10) or a flood (B11), and the 40 blocks above are the margin for a sequencer that lags. A forced one can be taken to a gate too.
- The pages' transfers have one of a few expiries on purpose, so that a lost one can be found (N94). An offset for each browser would be lost with the record. Their window is a block, as is that of their top-ups, which were left alone.

Two command lines still collide 1 time in 4,096, and always if their hosts' names and their paths are the same, or with the same `--expiry`.
A fix for all of these takes a random field in the signed request, which is a new format for the chain, and more posted bytes for every payment.

## Cost

A transfer or a deposit from the command line is valid for 39,105 to 43,200 blocks.

## Tests

`TestMachinesThatGiveOneOrderInOneBlockSignDifferentBaseRequests` in `test`. Expected to fail: `TestTwoMachinesAreNotBothToldThatOnePaymentIsTheirs` there, and
"two browsers are not both told that one transfer is theirs" in `web/test/once.test.ts`.

## Ended by orders, on the command line

Each wallet draws its own order, with 28 random bits, and asks nobody for a nonce ([decision 124](../decisions/124-what-a-wallet-signs.md)). The offset of the expiry is deleted.
`TestSixDevicesMakeSixPaymentsOrOneForOneOrder` shows six payments from six devices, and one if they share an `--order`, with orders on and off.

## In the pages

They do the same. In `web/test/once.test.ts` two browsers make two transfers, and six devices make six payments, within one block.

## A copied wallet

Two copies of one directory shared its unpaid orders. If both then paid that payee one amount in one block, they signed the same next try, and both reported success.
A wallet that finds itself copied now shortens the life of such a try by a random 1 to 4,096 blocks. One is charged, and the other stops. Two copies that are both not the original still collide 1 time in 4,096.
Stopping at every inherited order was rejected, since a reboot looks like a copy. The test is `TestAWalletAndItsCopyAreNotBothToldThatOnePaymentIsTheirs`.

TypeScript does the same for an order that the running program did not begin, since a browser cannot tell a copy from a reload. A first try that nobody took had the same fault, as both copies sent its bytes again, so that is signed anew too.
Two reloaded copies collide 1 time in 4,096, and such a try lives up to 4,096 blocks less. An expiry that she names is cut short too, by at most half of what is left. The cases are in `web/test/layers.test.ts`.

## What is still open

That 1 in 4,096. A signature with a random nonce was tried on a real cluster, and ends it: the second copy's request has another ID, and gets `nonce_used`.
It was not kept. Neither client's library signs Ed25519 that way, so it takes arithmetic of our own on her secret key, where a mistake gives that key away.
An admit would tell two copies apart by their attempts. That was not built: it covers no burn, transfer or forced request, and would make a purchase look like a ride.
"nor are any two of many copies", in `web/test/layers.test.ts`, is marked.

## Ended

No wallet takes an unpaid order for its next purchase any more, so two copies have no order to share ([decision 530](../decisions/530-a-purchase-is-its-order.md)). A copy draws a fresh order, as before.
The tests are `TestACopiedWalletSharesNoRun` and `TestAWalletAndItsCopyAreNotBothToldThatOnePaymentIsTheirs`.
The pages draw a fresh order at every start ([decision 540](../decisions/540-what-the-pages-stopped-guessing.md)). Their test names N432, in `web/test/model.test.ts`.
