# One address could stop every `Pay` with forgeries, or the gates with copies of one payment

## How it showed

The review of c93af6f found it.

With 32,768 streams of forgeries from one address, none of 800 payments from wallets was confirmed in 2 s. Copies of one payment over 1,000 streams kept most gates waiting.
Honest fares also starve behind forgeries on their own gate's stream. That part is still open, as [N300](N300-fares-wait-behind-their-own-gates-forgeries.md).

## Cause

Signatures that are checked alone took turns by stream, the others waited in one line, and nothing counted an address's taps. Nor did anything limit how often an address was told `busy`.

## Fix

- Addresses take turns at both kinds of check.
- An address may hold four times the room that is still free: under the admission limit, before the verifiers, and at the duplicate lookup. This needs no eviction, and never exceeds the old limits.
- Every 8 pings, invalid messages or answers of `busy` or `unavailable` count as a call of the address, and beyond its rate its streams are not read.
- A group is no longer in order of arrival, so it is late by its oldest tap, and expires by its newest.

On a busy machine, with gateways of two workers, the two attacks were run again. Under the forgeries all 800 payments of wallets were confirmed, the slowest in 38 ms.
Under the copies, 99 to 100% of the gates' taps were confirmed within 500 ms in four runs, with medians of 98 to 236 ms. Two of those runs had the verifiers yield their cores between groups, which made no clear difference and was taken out.

## What is not covered

A flood still uses every spare core. Copies still earn a stream tokens, and a new stream starts with some, so forgeries can make others' groups be verified again.
The rate of fruitless messages is for each address, and is off where `--address-rate` is. Some 250 addresses together can leave no room under the least admission limit.

## Cost

One address alone gets four fifths of each queue, and not all of it, and at most 64 Ki of the 128 Ki places during an outage. A tap takes a few more locks; the effect on throughput was not measured.
An address with over 16,000 fruitless messages a second, as a thousand gates behind one router might have in an outage, is read more slowly and has its calls refused meanwhile.

## Tests

`TestAFloodOfCopiesDoesNotTurnAnotherGateAway`, whose gate now has an address of its own, and those in `internal/gateway/shares_test.go`.

`TestOneAddressThatForgesCannotStopTheWallets` and `TestOneAddressThatReplaysAPaymentCannotStopTheGates` are the attacks, on real processes. They measure time, so they skip themselves under the race detector, and `.ci/run` does not run them.
