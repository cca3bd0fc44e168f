# W12, W13: a converted outbox lost what an earlier try had shown

**Fixed.** A second reading of the wallet's tests found both, in outboxes of `27ebbd79` that hold several requests of one order. No release had either.

- **W12.** That release let base money pay an order whose forced payment had failed. The conversion kept the forced try as the newest, or took its block for the transfer's. So the order looked unpaid, and `pay --order` charged it again.
  Now an order that moved to the other layer stays there, and a search for base money passes over the rollup's tries.
- **W13.** A try with no answer, and then one that nobody took, became a refusal. So nothing stopped a repeat with no order. Now only an accepted try ends the doubt of an earlier one.

The tests are in `internal/wallet/send/released_test.go`. The fixtures had only one request for each order.
