# N400: the command line does not stop three kinds of repeat (open)

## How it showed

An internal review of the command line, for the three cases of [N399](N399-somebody-else-can-put-back-a-lost-payment.md), found all of them. With a scripted gateway:

1. A confirmed payment was lost, and the gateway answered `unavailable` about it. The repeat got a new nonce, and both were charged.
2. A lost payment was put back by somebody else, at another position. Its repeat was confirmed.
3. Two payments were dropped and then charged. The first repeat was stopped, and the message named both as charged. The second repeat was confirmed.

## Cause

`checkConfirmed` passes over a silent operator ([N260](N260-a-dropped-payment-was-charged-beside-its-repeat.md)), and does not compare positions. `checkDeclined` clears the marks of every used nonce at one stop.

## Fix

None has been tried. Left to try: the page's three stops. The first two would end `pay` and `force` with status 1 after a slow answer or a rebase, so every script and fault test that pays one payee twice must be checked with them.

## Cost

None.

## Tests

Those in `test/repeats_putback_test.go`, which are expected to fail.
