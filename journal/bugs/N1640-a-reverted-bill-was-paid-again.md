# N1640: the repeat of a bill with no verdict paid again after a reorg

**Found by** an internal review of N1482's fix, on real processes.

**How it showed.** `pay --order` was confirmed and posted, and its answer was lost. The sequencer crashed, and a reorg took the batch.
Her repeat by `force pay` drew a new order, and the operator then posted the first again: 40.00 for 20.00.

**Cause.** The wallet listed the answers that keep a repeat stopped, and let it go on after any other. So N1482, N1584, this and
[N1641](N1641-a-waiting-bill-was-paid-again.md) each mended one more answer. The default was wrong.

**Fix.** One rule, in `internal/wallet/replaced.go`. A repeat goes on to a new order only if the earlier request is shown never to be charged,
or she has been told that it was taken, or she gives `--new`. Any other answer stops it, and changes nothing.

| What nodes say of it | Charged, or can be? | She is told | This repeat | The next |
| --- | --- | --- | --- | --- |
| nothing, or an error | perhaps | it may yet be charged | stops | stops |
| not found; it may be in a pool, or with a gateway | perhaps | the same | stops | stops |
| processed, and unjudged | perhaps | the same | stops | stops |
| reverted: its batch, its place in the queue or its claim | perhaps | the same | stops | stops |
| dropped, provisionally or not, on the operator's word | perhaps | the same | stops | stops |
| failed on a follower's word, or without ending its try | perhaps | the same | stops | stops |
| past its expiry, within a reorg's or the queue's reach | perhaps | the same | stops | stops |
| in the queue, on a base node's word | yes | it has been taken | stops | goes on |
| confirmed, posted, final or claimed | yes | it has been taken | stops | goes on |
| failed, and a base node shows that this ended its try | no | nothing | goes on | goes on |
| expired for good, and in no block | no | nothing | goes on | goes on |

Every try of the order that has no verdict is asked after. Each stop names `--order` and `--new`, and either goes on at once.

Stopping only once was rejected, since that was N1584. So was a wait of some blocks after "not found": the bytes are valid until they expire, whoever holds them.

**Cost.** If a bill never arrived and she does not owe it, each purchase of that kind from that payee needs `--new` or `--order` until the bill has expired, in about a day.
That goes on if her account has forgotten the order by then, and no follower has kept those blocks.

**Tests.** `TestABillWithNoVerdictStopsRepeatsUntilItIsTakenOrCanNeverBe` has the table. `TestABillWithNoVerdictStopsNothingOnceItCanNeverBeCharged` has the way out.
`TestAnotherPurchaseDoesNotSendABillWithNoVerdict` had expected a second repeat to pay, and now gives it `--new`.
