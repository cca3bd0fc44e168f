# N1365: a printed code still waits after another device has paid it in base money

## How it showed

An internal review of the pages found it. She has too little for a printed code of 9.00, and later has enough. Another device sends its payee 9.00 in base money. The wallet shows the lower base balance, and still offers "Go on to pay".

## Cause

`watchWaitingBills` learns of other devices' payments from the rollup's history, which has no transfers. A printed code has no order, so nothing stops the second payment.

## Fix

Open, and none has been tried. The wallet would have to search the blocks since the code began to wait.

## Tests

In `web/test/counter.test.ts`, "nor if another device has paid it in base money" is marked.
