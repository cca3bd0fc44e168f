# N395: a double tap went through a stop, and she paid twice

## How it showed

An internal review of the fixes for N390 to N394 found it. She repeated base money that a reorg had dropped, with two taps 250 ms apart. The first was stopped, and the second was sent.

## Cause

A stop that is given once was used up as soon as it was shown, and the button was live again in the same place.

## Fix

Every button's work goes through `useAction`. After any stop that the next press would pass (`check_resent`, `check_declined`, `nonce_confirmed`, `repeat_confirmed`), it starts the wait of
[C2](C2-a-link-opened-under-a-tapping-finger-paid.md) anew. So no button works until the page has been left alone for a second, or for two after a tap that came too soon.

## Cost

That wait, before she can press again.

## Tests

The one in `web/test/stops.test.ts` that names N395. It tries `check_resent`, and the other stops take the same line.
