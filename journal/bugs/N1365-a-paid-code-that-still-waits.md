# N1365: a printed code still waits after another device has paid it in base money

## How it showed

An internal review of the pages found it. She has too little for a printed code of 9.00, and later has enough. Another device sends its payee 9.00 in base money. The wallet shows the lower base balance, and still offers "Go on to pay".

## Cause

`watchWaitingBills` learns of other devices' payments from the rollup's history, which has no transfers. A printed code has no order, so nothing stops the second payment.

## Fix

The wallet also reads the blocks since the bill began to wait ([decision 405](../decisions/405-how-a-page-finds-a-transfer.md)). It offers a bill only once both searches have ended, and asks her if either could not be made.
It used to offer it before the history had come, and with the follower down. A reorg can move a later payment into an earlier block, so after one the search begins 40 blocks sooner.

## Cost

A call for each block while a bill waits, and up to about 2 MiB. On a busy chain, or after an hour, she must tick a box.

## Tests

The two that name it in `web/test/counter.test.ts`.
