# N362: an unused ticket let a declined payment be charged beside its repeat

## How it showed

An internal review of the fixes for [N276](N276-a-third-command-takes-the-nonce-in-silence.md) to N278 and N360 had a payment declined, signed a ticket for the same, and showed that to nobody.
The next `pay` got a new nonce, and the declined bytes were then confirmed too.

## Cause

The wallet let go of a declined payment once any request that covered it had its nonce and was not written off. One that was only signed passed for taken.

## Fix

The outbox marks a request as only signed, until a block holds it, `send` has an answer, or `status`, `history` or `watch` shows it as taken. Until then it makes up for nothing.
So a repeat still needs the nonce, the ticket is its rival, and the rule of N276 stops it. The stop names `status` and `--nonce`.

The wallet does not ask the operator in silence whether the ticket is spent. One that falsely said so could run the declined payment beside the repeat, and the rider would have been told of no confirmation.

A ticket that would be the very bytes of a declined request expires a block sooner, so that the outbox keeps both. With `--expiry` or `--nonce` it keeps the bytes, and a repeat still takes their nonce.

## Cost

After a declined payment and a ticket that was spent in its place, the next payment to that payee stops until `status` has shown the ticket, or a base node shows its nonce as used, some 40 blocks after its batch.
That was so already after a smaller ticket. If the wallet cannot then find which of the two was charged, which takes a follower, the next payment stops once to say so.
The outbox has a new optional field, `signed_only`.

## Tests

`TestATicketMakesUpForADeclinedPaymentOnlyOnceItIsTaken` in `test`.
