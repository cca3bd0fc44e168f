# 129: How is a bill kept from being paid on both layers?

**This has been replaced.** A purchase is its order ([530](530-a-purchase-is-its-order.md)), and an order names its layer ([630](630-an-order-names-its-layer.md)).

**The problem.** Tried as a new user would: with the operator dead she paid a link, which stayed at "Sending", and then paid it with "Send base money". The operator came back, and both were charged.
Orders do not end this by themselves, since each layer has its own window. The options were argued, and only the last was built.

| | For | Against |
| --- | --- | --- |
| One window for both layers | The chain would see to it | The base chain would have to know what the rollup has run, and it learns that 40 blocks late |
| A bill names its layer | It holds on any number of devices | The till may be as dead as the operator, and "Send base money" has always taken any link |
| Void the first try before sending the second | She could change her mind | With no operator that goes through the queue, which is no quicker than forcing the payment itself |
| **The wallet looks at the other layer** | No new rule | A second device cannot see what is not yet posted |

In one browser, a bill is refused while a try on the other layer has been charged or can be. She cannot press past that, and is told to see the first one through.
A decline counts as over only once a base node shows it. A printed code has no order, so there an unsettled request to the same payee is a warning, which she can pass.

For another device's payment, the page asks a base node whether the order is closed on the other layer, and the follower for what is posted. That is one more call before a bill is paid on the rollup, and none for a printed code.
A window also closes orders that it has forgotten, so a bill can be refused that was never paid. She then asks for a new one.

**What is left:** one key on two devices, with the first payment not yet posted. The vendor's page shows his base balance, but no follower lists transfers, so base money does not mark a bill as paid.

The last two tests of `web/test/orders.test.ts` cover it.
