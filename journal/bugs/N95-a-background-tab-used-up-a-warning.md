# N95: a tab in the background used up the warning that a declined payment had been charged

## How it showed

An internal review of the clients suspected it, and a test in Chromium bore it out. A declined payment had been charged after all. The rider pressed Pay, and turned away before
the wallet had its nonce. The one `check_declined` went to the hidden tab, and her next press, in a new tab, was charged too.

## Cause

The warning was counted as given when it was thrown.

## Fix

It is counted only if the page is in front of her then. Otherwise it is shown all the same, and given again at the next press. The same goes for top-ups and base money.

## Cost

A rider who comes back to that tab is warned twice.

## Tests

"a warning that comes while she is looking elsewhere is given again" in `web/test/once.test.ts`.
