# Protocol 5, the wallets and five members, tried from outside

An internal review, by a tester who wrote none of them, listed what these parts promise and tried to break each promise: first on paper, and then on real processes.
Its scripts sign their own requests, record every answer while nodes fail, and judge that record by the final chain. They share no code with `promisecheck`.

The machine was overloaded, blocks took 50 to 500 ms, and D was 192 in all but one run. The load was a few hundred requests a second, or 2,000 for one sender. So nothing here measures speed.

## What broke

| Seen | Cause | Now |
| --- | --- | --- |
| With no fault, a shop got `busy` from its 78th refund on, and then for a payment of one cent | Each refund leaves a wide gap, and a tap that would forget one waited up to 36 hours | [Only an admit waits](../decisions/601-does-a-collect-wait-for-a-gap.md). Checked |
| A payout paid 14.00 for a row of 7.00, whose deposit had been made by hand on a second device | An order that none of its own requests had closed was taken for forgotten | Fixed and checked, also by the order that `status` prints |
| A payout that was run again panicked if its time ran out early | It printed rows that it had not loaded | Fixed and checked |
| After an upgrade, 47 taps that `27ebbd79` had refused as `unknown_payee` were charged when sent again, some with the same attempt. So was one decline from just before a cut | Those refusals were in memory, or were undone by a fallback | A stated limit (protocol, 14.4) |
| `float take` succeeded with an order that had paid another payee | It did not ask what had closed the order | Fixed and checked |
| `pay` was refused while another device's forced try waited, and that was then charged, once | No node lists a payer's waiting tries | The manual says so |
| After a deposit in a long cut, a ticket with no signal was `too_early` | The wallet kept the base chain's height | Fixed and checked. A wallet that reaches a base node and no gateway still draws so, and rides at risk |
| `refund` ended with 1 and `refund_unknown` in 13 of 415 runs around reorgs, and each worked later | A passing "cannot tell" | It ends with 3 now. Checked |
| A rider who had repaid a debt waited a day longer for a refund | The office held her repayment as if it might have bought a ride | Fixed and checked |
| A rider who was kept out, and had also forced that fare, was not refunded | The ticket was covered, and her own payment had another ID | She is refunded now. Checked, but a second review found that the payee could then refund that payment too (entry 680) |

## What held

| Promise | How |
| --- | --- |
| A guaranteed confirmation is paid or covered. A refusal is never paid. An attempt has one verdict, a ticket one passage, and an order one charge | 54,814 taps and 167,286 answers in 13 runs. Riders repeated taps, signed higher tries, forced the same orders and exited. The faults were cuts and pauses past the deadline, series of reorgs, kills, emptied replicas and followers, and new keys. The float was as small as 20.00, and was drawn on. One run had 5.6 million accounts. The only exceptions were the upgrade's above, a stolen key's below, and 14 higher tries of dropped orders, which 14.3 states |
| A payment is dropped only in an outage of D − 112 blocks | Each drop's two heights, in six of those runs. The check flagged one, confirmed 37 blocks into a cut and posted 65 later, with D − 112 at 80. The bound counts from the cut, as 14.3 says, so a payment's own wait can be up to 64 blocks shorter |
| Lost disks cost only verdicts that no fixed block holds | One run, in which most replicas were emptied or put back several times. No ticket opened a second gate |
| No money is created, and no node halts | Batches of random modes and draws, signed with the sequencer's key, and 270 late ones, which set off the cap. Supply and `replay` agreed. Two guarantees failed behind those batches, as 14.3 allows with a stolen key |
| A sender who runs dry is not stopped, and slows nobody | Three runs of 40,000 orders, with the leader killed. Each had a true verdict within 0.25 s. With retries, or 100 ms of disorder, 1,501 and 987 heard `nonce_used` |
| An exit is not blocked, and a tap before it is covered | 16 riders, 12 of them by a relay, with no operator or follower, 14 reorgs, and the relay killed five times |
| A covered payment is never refunded or credited | Riders exited, or forced the same order for one cent, and some were kept out too. The till and `refund` were only read for this |
| A sale is refunded once | 200 sales in a full window, from four devices. Five runs of an office, with debts, repayments, the payee's own refunds, restores and an upgrade |
| An upgrade from `27ebbd79` keeps each confirmation | Two runs under taps, one with a long cut at the hand-over. The longest pauses were 0.7 and 1.4 s, with a tiny state |
| The commands charge once, and report no false success | 1,895 purchases and 130 payouts, on two devices, with kills, short timeouts, and wallets that were copied or put back. 211 purchases at one price were 211 charges |
| So do the pages, and the till's takings are the chain's | 92 sales in Chromium, on two phones, with lost answers, closed tabs, restored stores and a dead operator |
| Five members lose nothing, and need no person with two away | 50,487 confirmations in seven runs: kills, pauses, cuts, old and empty disks, and 14 replacements, some beside a further restart. Block hashes were compared throughout |
| They wait if an absent member may hold the only copy | 23 times three members committed alone, and then failed. In seven, one came back empty and the site of the other two was excused. The group waited each time |
| `members excuse` serves a lost site and a crash | 13 times. It took up to 13 s if the site was silent, and 1.5 s if its ports were closed |

After the fixes, one more run each of the taps, the commands, the office and a lost site held on `e000d7ca`, but for that flagged drop. So did one of the pages and one of refunds, on `94a8d2aa`.

## Not checked

- The wallets had about 40 minutes of runs, some side by side, and some reading, spread over 95. That is less than an hour of trying.
- Ride codes and debts on the pages, passkeys, and pruned followers.
- Partitions that cut only some links, snapshots of most disks that nobody declares, and machines with wrong clocks.
- The cap on late batches with an honest operator, and whether a hold makes only the right taps wait.
- Many accounts can still empty the float together in one long outage, each within its cap. The money goes to the agency.

## A wrong guess

We expected a follower on a dead fork to make a gateway confirm a dropped payment, since the gateway does not ask whether the receipt is final. The follower withholds such a receipt while it is behind.
