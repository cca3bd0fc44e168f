# N93: a payment that the page showed as "Disputed" was charged beside its repeat

## How it showed

An internal review of the clients found it, in Chromium with a lying operator. That confirmed a payment and kept its bytes, and its follower called it final. The page showed
"Disputed", with a red cross and no remedy. The rider scanned the code again, her repeat got a new nonce, and the operator ran both: 5.50 for a bill of 2.75.

## Cause

"Disputed" was only shown, and never stored. So it was the one way of telling her that a payment had not gone through which did not keep its nonce for a repeat (B8).

## Fix

Showing it marks the payment as replaceable, as "Dropped" does. The page says to repeat it from the same browser, and offers "Send without the operator".

An internal review of that fix pressed the new button and lost the call. While the payment was being sent, the receipt fell back to the form's first answer, which was the false "Confirmed".
It now does so only until the list has once shown another state.

## Cost

A follower that lies in this way about an honest payment has her next ones declined for some 40 blocks, as it already could by saying "dropped".

## Tests

"a payment that is shown as disputed is not charged beside its repeat" and "a disputed payment that is being sent without the operator…" in `web/test/once.test.ts`.
