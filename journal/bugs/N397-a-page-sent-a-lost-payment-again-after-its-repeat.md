# N397: a page sent a lost payment again after she had repeated it

## How it showed

An internal review of the fixes for N390 to N394 found it. The operator lost its disks, and a reorg took the batch with her payment. She paid again in the outage, without the operator. When the operator was back, her page sent the first again, and the shop had both.

## Cause

The repeat was signed while the operator was silent, and so got a new nonce. The page later sent the lost one again without regard to it.

## Fix

When a request is signed, each confirmed one to its payee that the operator gave no answer about is marked `maybeRepeated`. If such a one turns out to be lost, it is shown as not sent, with the reason,
and only she can send it again. Her next payment takes its nonce. Until then somebody else can still submit it, so she is stopped once before she signs the second: [N399](N399-somebody-else-can-put-back-a-lost-payment.md).

## Cost

If the second was no repeat, the payee goes without the first until she presses "Send again". Stored requests have a new optional field.

## Tests

Those in `web/test/stops.test.ts` that name N397.
