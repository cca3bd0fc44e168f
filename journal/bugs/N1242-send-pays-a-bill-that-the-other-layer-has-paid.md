# N1242: `kestrel send` pays a bill that the other layer has paid

## How it showed

An internal review of the wallet's fixes found it. A bill was signed with `pay --sign-only`, and another device paid it with `transfer`. Once that was final, `kestrel send` sent the first request, and she was charged on both layers.

## Cause

The chain charges an order once on each layer. The commands that sign a bill ask the other layer first, and `send` does not.

## Fix

The check is in `Wallet.Send`, through which every request leaves ([decision 375](../decisions/375-where-the-other-layer-is-asked.md)).

## What it costs

`send` asks one to three more nodes first. For a bill it fails with status 4 while one of them is silent, unless she insists.

## Tests

`TestABillThatWasSignedEarlierIsNotSentOnceTheOtherLayerHasPaidIt` in `test`.
