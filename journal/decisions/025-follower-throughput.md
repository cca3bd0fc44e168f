# 025: How does a follower keep up with 300,000 payments a second?

**This still holds.**

## The problem

At 300,000 payments a second, eight cores have 27 µs for each. A follower took about 34, of which some 20 were the signature. And it
could not use the cores that it had: with 40 million accounts at 200,000/s it fell behind with only 2.5 of 8 busy, because it
received a block, then checked it, then executed it, and most of that last step was one thread waiting for memory.

## Which signatures does it owe?

Base nodes check every signature and put the roots in a header, so it is tempting to let that do.

**A. Check none, and compare the roots.** The header comes 64 blocks late. Until then the follower would show a forged payment
as posted, and a vendor who ran a follower so as not to trust the operator would be trusting it after all. Then the roots would differ,
and the follower would have to halt or go back.

**B. Check none in blocks that are already final.** That looks free, but equal roots do not mean equal receipts. Let the operator post a
forged copy of a payment, and then the true one. Unchecked, the copy succeeds and the true one fails as a used nonce. The state is the
same, and the follower tells a rider that her payment failed. Checking a whole block whenever anything in it fails mends that case. But B helps
only a follower that is two minutes behind, never one that is keeping up, and it is a second way to execute.

**C. Take the verdicts from a base node.** It has them only when a block is 40 deep. Checking sooner would mean checking blocks that are then
orphaned, and a follower would stop being a witness against the base nodes.

**D. Check them all, and make everything else cheap.** A base node has the same signatures to check on the same size of machine, so D is
enough if the rest fits in about one core.

Only D was built. It changes no promise, and it turned out to be enough.

## What was done

- **Three blocks are in hand at once**: one being received, one checked and one executed. Checking needs only the key behind each index. A batch can
  use only accounts whose deposits are 64 deep, and a reorg reaches 40, so the keys at any tip are good for the next 24 blocks on every fork. Beyond
  that the early check declines. A test gives a follower an orphaned deposit, and shows it a later block too soon.
- **The posted and the final state move side by side**, and receipts are hashed on other cores.
- **Cache misses overlap.** Among 40 million accounts a payment missed the cache three times, for its balance, its key and the head of its
  history, at 0.4 to 0.7 µs each. Those reads are now made in loops of their own, for many payments at a time. The thread that posts a block went from 2.2 to 1.1 µs a payment.
- **The index** went from about 5 µs to a few tenths ([its own entry](024-follower-history-index.md)).
- **A checkpoint shares the heads of the histories** page by page. Copying them held up a block for 0.8 s.
- **A large block gets its cores at once.** They used to come only with lag, two for each block of it.

Signatures also got cheaper for everyone, by being checked in larger groups.

## Measurements

`go test ./internal/follower -run none -bench Peak -benchtime 1x`, confined to 8 cores of a Xeon that others were using. It plays blocks as fast as they
are taken. Nobody holds 40 million keys, so each block is accompanied by checking as many real signatures from one sender. There is no network.

| 40 million accounts, blocks of 600,000 | Load average | Payments a second | CPU µs each | Readers wait, median ms a block |
| --- | --- | --- | --- | --- |
| three stages | 25 to 50 | 270,000 | 24.2 | 2,181 |
| and overlapped misses | 45 to 57 | 246,000 | 23.2 | 1,555 |
| and shared heads | 17 to 30 | **383,000** | 19.7 | 952 |

The cores were shared, so the rate says as much about the neighbours as about the code, and the second row is not a step back. The live heap was 7.4 GiB,
and would be about 1 GiB more if the benchmark did not halve the blocks that it does not time.

In a real cluster at 30,000/s with 4 million accounts, for 330 s, a follower took 21.5 µs a payment and at most 1,272 MiB, and was never
more than one block behind. [Before](../../docs/performance.md), on another machine, it was 34 µs and 2,140 MiB.

## What limits it next

Signatures are four fifths of the work. At ten times the peak, queries wait for about half of each block's two seconds, since a block is applied
under one lock; going back 40 blocks takes 6 s before the new ones can run; and with so little to spare, a follower that has been away for a minute
would by these figures need about four to catch up. That last is what B would shorten.
