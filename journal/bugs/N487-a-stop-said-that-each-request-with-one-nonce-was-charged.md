# N487: a stop said that several requests with one nonce were each charged

## How it showed

An internal review of [N404](N404-a-stop-named-only-the-last-request.md)'s fix had three requests declined with one nonce, and one of them charged late. With no follower, the stop named all three and said "it was charged after all".
A rider who believed that would have left two payees unpaid.

## Cause

All the requests that nobody could judge were joined into a sentence that was written for one.

## Fix

There is a sentence for each nonce. If several requests share it, it says that at most one of them was charged, and how to learn which.

## Cost

A longer message, if there are several nonces.

## Tests

`TestAStopSaysThatAtMostOneRequestWithANonceWasCharged` in `test`.
