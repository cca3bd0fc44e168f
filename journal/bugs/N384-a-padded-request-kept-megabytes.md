# N384: a padded request kept megabytes on a base node

## How it showed

An internal review of the fix for [N381](N381-one-goroutine-could-hardly-keep-up-with-full-lanes.md) sent 100 free forced payments as JSON, each with its base64 padded by line breaks. That node's live heap rose from 6 to 579 MiB.

## Cause

The decoder makes room for the padding, and a transaction kept that buffer. The second decoding used to copy it, and N381's fix took that away.

## Fix

A node copies each transaction before it decodes it. Gateways decode a request into a value, and keep no bytes.

## Cost

One copy of each submitted transaction, as before N381.

## Tests

`TestATransactionDoesNotKeepTheBufferThatItCameIn`, in `internal/base`.
