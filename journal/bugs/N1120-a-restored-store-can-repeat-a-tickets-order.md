# N1120: a restored store can repeat a ticket's order

**Found by** reasoning, with the fix of W6.

**How it showed.** A store whose run has leapt four times counts on. If it is put back within that run, the next ticket has an order that was shown before.

**Cause.** With no signal, a browser cannot tell a restored store from its own.

**Fix.** With a signal, the wallet now draws anew once a base node shows its next order as closed (J18). **Open** with no signal, or while a gate still holds that fare. A leap at every start would end it, but each leaves a gap, and over eight can close a fare that a gate still holds. That takes no restore at all.
It was tried on a real cluster, with a balance of 0.90. After ten counted orders a held fare was paid, and after ten leaps it was refused as `nonce_used`.
Nor does a smaller step help. The copy has the same state, so it must choose at random, and the only orders that add no gap are the ends of those that there are. With eight gaps two copies would still agree about 1 time in 17.

**Test.** The marked test in `web/test/layers.test.ts`.
