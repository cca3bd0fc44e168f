# N1120: a restored store can repeat a ticket's order

**Found by** reasoning, with the fix of W6.

**How it showed.** A store whose run has leapt four times counts on. If it is put back within that run, the next ticket has an order that was shown before.

**Cause.** With no signal, a browser cannot tell a restored store from its own.

**Fix.** With a signal, the wallet now draws anew once a base node shows its next order as closed (J18). **Open** with no signal, or while a gate still holds that fare. A leap at every start would end it, but each leaves a gap, and over eight can close a fare that a gate still holds. That takes no restore at all.
It was tried on a real cluster, with a balance of 0.90. After ten counted orders a held fare was paid, and after ten leaps it was refused as `nonce_used`.
Nor does a smaller step help. The copy has the same state, so it must choose at random, and the only orders that add no gap are the ends of those that there are. With eight gaps two copies would still agree about 1 time in 17.

**Why no wallet can close it,** by reasoning. With no signal, a restored start and a true one see the same store, so one rule serves both, at every start. It has three choices.

- An order beside a used one adds no gap. There are at most 17 with eight gaps, so neither chance nor the clock keeps two copies apart.
- A higher order adds a gap. An account forgets its lowest gap first, so eight more starts can close a fare that a gate holds.
- A lower order adds one too. The gap that is then forgotten is the one that all later tickets were to come from.

The last two harm riders who never restore anything. So it takes a rule that keeps more gaps than a balance pays for.

**Test.** The marked test in `web/test/layers.test.ts`.

**How it ended.** The run of orders is no longer stored, so each start draws afresh and a restored store has nothing to count on from ([decision 540](../decisions/540-what-the-pages-stopped-guessing.md)). Version 5 has the rule that this file asked for: 64 gaps, and a sequencer that waits rather than forget one.
On a chain below version 5, eight later starts that each ride can close a fare that a gate still holds, if her balance pays for no more gaps. That fare becomes a debt. The test is "copies of one store draw orders of their own", in `web/test/model.test.ts`.
