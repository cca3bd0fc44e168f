# N328: `watch` said that a claim came from the zero key

## How it showed

An internal review of the clients saw every verified claim printed as "burn 5.00 from 0000…00".

## Cause

A claim is verified by its burn, which has its sender's index and no key. The line printed the empty field. JSON left it out.

## Fix

The line names only the recipient.

## Cost

None.

## Tests

`TestAClaimIsNotSaidToComeFromTheZeroKey`, in `cmd/kestrel`.
