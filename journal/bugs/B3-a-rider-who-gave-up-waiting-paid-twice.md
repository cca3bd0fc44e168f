# B3: a rider who gave up on "One moment…" paid twice

## How it showed

The review of c93af6f found it.

The gateways stalled for some seconds. She closed the tab and scanned the code again. Her first payment was in the list as "Sending", but the form covered
the list, and signed a second. Or one base node was paused, and she closed the form before anything was signed. Nothing was listed, so she paid again, and
both were then signed. The operator was honest both times.

An internal review of the first fix found two more ways to a form that gave no warning. She pressed "Send again", which left no note, and gave up on that. Or the second form was open first, and its tab
came back with no event for the focus, so it took the note for that of a payment made side by side.
Another review, by reading, found a third, which a test then showed. She sent a request again from a second tab and left, and the first tab's old "Not sent" counted as its answer.

## Cause

The work of a form outlived the form, and nothing recorded whether the rider had ever seen its answer. Looking for a request that is still "sending" is not
enough: the next tab sends it again by itself, and it may be confirmed, or final, before she presses Pay.

## Fix

Every form that sends money goes through `web/src/ui/order.tsx`: payments, top-ups, withdrawals and base money.

- After its last wait, and before it signs, the wallet asks the form whether the request is still wanted. It is not if the form has gone, or if another
  such form has come before the rider since, in any tab.
- What is signed leaves a note in the browser. The note goes when a receipt shows an answer on a page that is in front, or after the request's lifetime.
- Sending a request again leaves a note too, unless she is there to see the answer. A state that a receipt had before the note was made is not an answer to it.
- A form that finds a note for its kind and payee shows that request and its state, in place of its button. That holds for the same amount always, and for
  any amount until the request is final. She can ask to send another, but not while the first is still "Sending".

The notes are apart from the outbox, since tabs write the outbox's entries over each other, and since a request leaves it once final. A note that is newer
than the form is passed over: two forms that were open side by side are two payments. A form counts as new whenever its tab gains the focus or comes into sight.

A program that uses the client has no rider to ask. It is told `sending`, as before, and must not sign another.

A third internal review, in a real browser, found that the receipt went on saying "Not sent" after "Send again" had been confirmed, for as long as the page's poll waited for other nodes. She paid again.
The page now shows that answer at once ("an answer to Send again is shown though no base node answers", in `web/test/twice.test.ts`).

## Cost

One more press, once, for a rider who left before an answer and then pays the same again within a day. While a payment has no answer she cannot start
another to that payee, but she can send the first without the operator. Two small kinds of entry are new in the browser's storage.

## Tests

In `web/test/twice.test.ts`: the two cases as they were found, and "what she gave up on is shown before she pays again", with a payment that has become
final, another amount, base money, a tab that is still open, a request that was sent again, and a form that was open first.
In `web/test/once.test.ts`: "an old receipt that says Not sent does not hide that another tab has sent it since".
