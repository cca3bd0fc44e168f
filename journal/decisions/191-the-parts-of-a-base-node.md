# How is a base node divided, and who repairs its stores?

**This still holds.**

## The problem

`internal/base` was one package of 49 files. Seven types embedded the machine, so a handler could change the chain, and a fetcher could reach settlement.
Three loops repaired three stores. Two of them each executed the archive from the genesis, with a copy of the accounts each, and one polled the other so as to go second.

## The packages

`store` knows blocks and results, and no command. `machine` imports it. `api` holds both behind the interfaces of `api/view.go`, none of which changes the chain.
The root joins them, and has the two parts that propose by the clock: the miner and the attester.

- The store was told of the fixed block by reading the machine's view. Now the machine publishes a `store.Fork`, which the view embeds. So `view.Header(h)` reads a block of any age,
  and the code for subscriptions and the queue became functions of a view.
- The calls that wait for a block are written by both the machine and the API, so they are a fourth, small package.
- Tests of a whole network stay in the root. They need some limits and parts exported that the product would not. A shared harness with an `export_test.go` in each package
  would have hidden those, at the price of rewriting every test. We did not build it. All tests keep their names and assertions.

## One loop

The parts take turns: burns until they are whole, since claims wait for them, then 3 s of blocks, then 3 s of receipts. If peers cannot give burns or receipts,
one replay of the archive makes both.

The cost is that a call is not cut short. While a peer that has gone silent is asked for a block, damage to the burn log waits up to 30 s for each block asked for. Callers go to another node meanwhile.
Interrupting the call would need a second rule, and on a slow link could keep any block from arriving, so there is none.

A node used to count its missing blocks the moment that a snapshot skipped them. In one loop burns come first, and the node could have called itself ready meanwhile. So the snapshot now counts them.
