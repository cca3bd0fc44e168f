# N392: base money that was shown as sent, and then declined, was never shown

## How it showed

An internal review of the clients found it. A reorg dropped a transfer and the money that paid for it, so it was declined when it was sent again. Three later transfers hid its row.

## Cause

The card listed the newest three, and any that had no answer.

## Fix

A transfer that has had a setback is listed until she dismisses it, and again if it is charged after that. Dismissing changes nothing about its nonce.

## Cost

More rows. One that can no longer be charged is still forgotten once 32 later ones have ended.

## Tests

The last in `web/test/resent.test.ts`.
