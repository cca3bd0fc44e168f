# N1584: a second repeat of an unanswered bill paid again

An internal review of N1482's fix found it. A `pay` was confirmed, and the gateway and follower crashed before the answer. Her first repeat, in the outage, stopped with `check_unanswered`. Her next paid again: 40.00 for 20.00.

## Cause

That fix let a request that may have been replaced stop only one command, even one that learnt nothing of it.

## Fix

It goes on stopping them until the nodes have found it or denied it.

## Test

`TestARepeatThatLearnsNothingOfABillDoesNotLetTheNextPayAgain`.
