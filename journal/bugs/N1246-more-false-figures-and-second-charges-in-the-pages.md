# N1246: more false figures and second charges in the pages

## How it showed

An internal review of the fixes of V1 to V9 showed each of these at least twice, in Chromium with real fees. Rows 3, 8, 9 and 11 had no control. Paths are under `web/src`.

| | Steps and result | Cause |
| --- | --- | --- |
| 1 | She falls short on a bill and tops up. The vendor presses Next sale, and she pays the new bill. The wallet still says "You have yet to pay", and charges her again | `wallet/waiting.tsx` matches by order, and `#overtake` marks only the outbox |
| 2 | She falls short on a printed code, pays it in base money, and tops up. It still waits, and is charged again | Only the Pay form forgets a waiting bill |
| 3 | A posted payment is dropped, and Try again pays it. The till says "You have not been paid" for good | `vendor/notices.tsx` reports the old try |
| 4 | The vendor visits Wallet and comes back. A "Paid" sale that is then dropped gets no warning | `vendor/sales.ts` keeps bills only in `history.state` |
| 5 | One customer falls short, and he types a new price for the next. Once both have paid, they are "Bill paid twice" | `vendor/sales.ts` keeps an unpaid order across prices |
| 6 | The operator dies before it posts her $30. She exits, and tops up $20. "Ready to spend" is $0.00 | `client/whereabouts.ts` subtracts a payment that can no longer be covered |
| 7 | She pays $10 and leaves the page at once. With the operator dead she tops up $10, which does not show | It takes an equal balance for an unchanged account |
| 8 | She marks a phone lost, and then presses "I still use it". Its money is in no figure until it arrives | It sees only this key's activity |
| 9 | Another device pays $40, the operator dies, and a reorg drops the batch. The $40 is spendable again | It takes a rollback for newer news |
| 10 | With $30 queued to a vendor, the exit page promises $100.00 and pays $70.00 | `notYetOut` ignores `leaving` |
| 11 | A till that goes offline says "That was not final" of a final payment | `vendor/notices.tsx` does not check |

## Fix

| Rows | |
| --- | --- |
| 1, 2 | Every form tells `ui/waiting.ts` of what it sends, and her history tells of other devices. The bill's own payment ends it. After any other to its payee, she must tick that she still owes it |
| 3, 11 | `stateOf` in `vendor/bill.ts` is all that a till says of a bill. A lost payment is not reported once another has made it good |
| 4 | Paid bills are in the browser's storage, and any till follows them. The bill that is shown is in the tab's |
| 5 | A bill has one price ([decision 381](../decisions/381-is-a-new-price-a-new-bill.md)) |
| 6, 7, 9, 10 | The chain is asked which payments a balance has, and the rest are run in turn ([decision 380](../decisions/380-what-is-spendable-with-no-operator.md)) |
| 8 | The sum also takes the burns to her key in her other phones' histories |

## Cost

One more call to the follower at each poll while she has a payment that is not final, and up to three to a base node in an outage.
A printed code that another device pays in base money still waits, since no node lists transfers.

## Tests

Those that name N1246 in `web/test/counter.test.ts`, and `web/test/outage.test.ts`.
