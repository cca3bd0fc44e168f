# N1520: a gateway was stuck after the base chain had gone back

**Found by** an internal review of the operator's tools. The file that [B10](B10-the-sequencer-denied-what-it-confirmed.md)'s fix added made it outlast a restart.

**How it showed.** The sequencer recorded a loss, and later the base chain was restored to below that height. `kestrel members restored` then left the gateways not ready, until their directories were emptied.

**Cause.** A gateway took a loss for news only if it was higher than the last. Heights order losses only while the base chain never goes back.

**Fix.** It remembers the last 32 losses that it has heard of, and any other is news. So an undeclared snapshot that has an older loss is still noticed, even if the base chain went back with it.
A snapshot may also have an older loss that this gateway never heard of. Then every verdict that it passed on followed the fence of a later loss. That batch is on the chain and not in the snapshot, so the sequencer notices by itself.

To go by a fall in the leader's height would have missed a gateway that was away while the chain grew again.
A new loss at the very height of an earlier one is taken for that one. The gateway then asks for `kestrel members restored`, which frees it in any other block.

**Cost.** The file has 300 bytes. No release wrote the shorter one, which is ignored with a warning.

**Tests.** `TestAGatewayTellsANewLossFromAnOldOneAtAnyHeight`, and with real processes `TestRunbookGatewaysGoOnOnceTheChainIsBackBelowAnEarlierLoss`.
