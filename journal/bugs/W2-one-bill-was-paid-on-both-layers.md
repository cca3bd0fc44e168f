# W2: One bill was paid on both layers

Found by an internal review of the clients.

**Cause.** The check of the other layer was skipped after a decline, and for deposits and burns. It read only 200 rows, never looked in the queue, and took any error for an open order.

**Fix.** Every kind asks `fate.Asker.Order`, and the queue, and goes on only if the order is shown unpaid, or with `--insist`. **Cost:** a bill cannot be paid with a gateway alone, or while no base node answers, without that flag. An order that the wallet drew itself still goes on if nobody answers. N562 has the payment that is in no block yet.

**Test.** `test/layers_test.go`.
