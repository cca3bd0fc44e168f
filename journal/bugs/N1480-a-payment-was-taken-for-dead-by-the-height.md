# N1480: a payment was taken for dead by the base chain's height

## How it showed

An internal review read it. With the default deadline, a sequencer in a test's process was away for 700 blocks, came back for too short a time to post, and was away for 700 more.
No batch went stale, and a confirmed payment ran 1,390 blocks after its expiry. Wallets took it for dead after 964.
A first attempt, with the shortest deadline and longer outages, showed nothing: a stale batch is rebased, and that drops the payment.

On a real base node, `transfer --order --insist` paid the bill of such a payment, which a batch could still run.

## Cause

The wallet assumed that the rollup's clock trails the height by at most a deadline. That holds for a batch's closing clock. Its payments may run at the clock before it, which on an idle queue can be of any age.
[N1412](N1412-a-dead-payment-ran-after-all.md) closed one way there, and kept the assumption. A full outbox also forgot such a payment, and gateways and offices ended their search of blocks before the one that ran it.

## Fix

A payment or burn is dead once the final clock has passed its expiry. Transfers and deposits go by the final height. A search of blocks goes on until the clock has passed the expiry.
Statuses, payouts, refunds, the office's books and the pages went by the clock already.

## Cost

While the operator is away and the queue is idle, a bill whose payment has no verdict stays on the rollup, however old it is. `force pay` with its order sees it through.
A search of blocks for an expired payment reads one more header.

## Tests

`test/layers_expiry_test.go`, and `TestTheOutboxKeepsAPaymentUntilTheRollupsClockHasPassedIt`.
