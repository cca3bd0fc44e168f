# One paused base node stopped the wallet whenever the operator was down too

## How it showed

The review of c93af6f found it.

With base:0 paused and the operator dead, `claim`, `force`, `transfer`, `sweep` and `status` all ended with status 3, beside two sound base nodes.

## Cause

The wallet gives a party that it can do without 3 s, and the client spends 3 s or more on one silent node. Every command begins with node 0, so no other was ever asked.
And once the question about the chain's terms had turned to the operator, it never came back to the base chain.

## Fix

Such questions are hedged (`client.WithHedging`): after half a second the next node is asked as well, and later calls begin with the one that answered.
That holds for gateways and followers too, which had the same fault. For the terms, the base chain has a head start of 3 s, and is still asked while the operator is.

## Cost

A question that takes over half a second goes to more than one node. Exits, downloads and submissions are not hedged.

## Tests

`TestTheWalletGetsPastAPausedBaseNode`, `TestTheWalletGoesBackToABaseChainThatWasSilent` and `TestTheWalletGetsPastAPausedGatewayAndFollower`, all on real processes.
