# 128: Where does a page keep a purchase's order?

**This holds in part.** The order is still in the page's address. The guessing is gone ([540](540-what-the-pages-stopped-guessing.md)).

**The problem.** The pages asked a gateway for a nonce, and then guessed whether a press repeated an earlier one. They had nine ways to stop her, and N94, N401, N471, N432 and B8 were still open.
Tried as a new user would, a retry after a decline, a top-up and one other payment was refused for 40 blocks. [Decision 124](124-what-a-wallet-signs.md) says what a wallet signs now, and `choose.ts` is that function.
But a page has no `--order`. It is reloaded, closed, opened twice and sent to another phone, and the order must survive all that. The options below were argued, and only the chosen ones were built.

| The order of a form | For | Against |
| --- | --- | --- |
| In storage alone | Nothing shows | It is lost with the storage (N94), and never reaches a second device (B8) |
| Counted as the form opens, and put in the address | It is there at once | Each form that she closes leaves a gap in her window. Giving the order back would let a copied address share it with her next purchase |
| **Counted as it is signed, and put in the address before it is sent** | No gap. Before then there is nothing to repeat | A browser that is killed may not have saved the address. But nothing is sent before IndexedDB has it |
| **For base money: drawn as the form opens** | That form must work with no IndexedDB, where the address is the only record | A gap for each transfer, and those are rare |

**Two tabs must not count to one order.** With one payee, amount and block they would sign the same bytes, which is N432 again. A Web Lock is not enough, since tabs see each other's writes to `localStorage` late.
A run for each tab is safe, but a camera opens a new tab for each scan, so every fare would be a draw and a gap. So a tab takes the lock and then reads IndexedDB, which the last holder flushed before it sent.
A tab that lacks either draws.

**The outbox has one entry for an order.** The next try takes the last one's place. Keeping every try would let a gateway that always says `declined` fill all 256 places in eight presses.
The price is that an earlier try which is charged after all is found by its order, among the follower's latest 100, and not by its ID. With no follower that is "Unknown".

**One look is left before signing.** The first plan was to decide from the outbox alone. Restating the tests showed what that costs. A payment that was dropped since the last poll would be called "already sent",
and a reverted top-up that somebody had put back would be signed again and called unknown. Neither charges twice. Now the one request whose order is about to be reused is polled first. A new purchase asks only for the tip.

**B3's notes stay.** A printed code has no order, so a rider who closes the tab with no answer and scans again has named nothing.

**A ticket is never sent by the page,** since a collect would use up its passage. At first a ticket was followed like any payment, so a gateway that confirmed it and then denied that would have been sent it.
Its height is the last that was heard, or `guessHeight`'s, and never below 64 blocks after the opening deposit. `GetExit` gives that deposit's block as soon as it is queued.
So `ticket.test.ts` can take the signal away before the account opens, when every height that the phone has heard is one that the opening closes.

## The tests, old to new

A test that is not listed is unchanged. Names are the same unless a new one is given. "Named" means that the repeat names its order, and "default" that it names none and is the next try.

| File | Old test | Now |
| --- | --- | --- |
| `client` | an exit needs only the base chain… | The follower adds 1 to the next nonce, which stays 0, and also lies about the gaps hash |
| | the next payment takes a declined one's nonce… | "…order…" |
| | the operator cannot have the wallet spend the nonces… | The plain window does not move at all |
| `crash` | a crash does not bring back a payment… | Two tries are one row to dismiss |
| | a browser with no IndexedDB that is killed… | It reopens the address from before the press, and checks the balance |
| | a page stops once at a typed amount…; the second of two lost transfers… (N94) | Named |
| `exit-again` | a move is not undone by a reorg that an old base node hides | Deleted with the code for nodes older than the release. `isPosted` compares balances |
| `fate` | a forced payment that failed, and that its payee has since collected… | With a plain nonce, since a failed try cannot be collected |
| | nor is one called declined… | It waits for the balance, and not the next nonce |
| `forced` | …failed and was then charged stops its repeat once (two); another device stops once… | A plain nonce, named. The balance is checked |
| | another device's repeat is not charged beside… | The copy hears `declined` |
| | a wallet that was held for another device's failure… | "neither of two failures on another device is charged beside its repeat": nothing is held, and each copy hears `declined` |
| | a reorg that drops the run of a forced payment… | Named |
| `keys` | a lost phone is emptied with no operator | 3.20 more, from the new test before it |
| `lies` | a gateway that turns a fare away… | One more trick: `declined` to every try |
| | a declined fare that is charged after all… | Default, and then named. She is shown the first payment |
| | a declined payment that is repeated after another… (three) | Named |
| | with an honest operator, such a repeat waits for the base chain… | "…waits for nothing…" (U6). The declined bytes are presented too |
| `once` | a second purchase in one block…; nor is a second transfer; two browsers… (N432) | Both go through, and both are charged. They used to want the second refused |
| | a warning that comes while she is looking elsewhere… | The link is a bill |
| | a forced payment that has failed unseen…; …that a follower falsely says took effect… | She is given what it lacked, and the copy hears `declined` |
| `putback` | silence (three), a new position (three), put back (four, and N401), transfers (two) | Named. All that she signed is presented, and the balance is checked. Alice's amounts are a tenth, since they are now charged. "…stops her only once" is "…stops only its repeat" |
| | turned away and then charged (three); two top-ups | Default. The balance is checked |
| `receipt` | …once another payment has taken its nonce | "…its order": the other payment is to the same payee |
| `repeats` | `repeat-cases.json` | `order-cases.json` |
| `resent` | base money that a reorg dropped while… was closed (two) | The link is a bill |
| `setbacks` | N390 (two), N394 (three) | Named |
| | nothing is sent with the nonce of a queued payment, and the wait ends | "…with the order…, and nothing waits for it". The same total |
| | forcing a payment whose nonce a confirmed one has stops once… | "forcing a payment voids no other that has been confirmed since": each is charged once |
| | what has failed and expired… (N393) | The outbox is empty, and not the whole store |
| `stops` | N395 | The link is a bill, and the second tap lands on "I want to send another" |
| | N396 (two) | The first try has left the outbox, and she is told so |
| | a lost payment that she may have repeated is sent again only if she asks (N397) | "…that she has tried again is sent again, and nothing else is" |
| | N398 (three), N399, N471 | Named. N399's repeat is on a second device, so that it is signed |
| | N489 (three) | "a transfer is charged once though a larger one between its tries is lost", and "and so is a payment" or withdrawal. Named, all bytes are presented, and 11.00 is charged |
| `twice` | a top-up that was reverted, dismissed…; …on another device (B8) | Named |
| | the repeat of a declined transfer waits while a reorg could free its nonce… | "…waits for nothing, and is charged once through a reorg" |
| | a refusal from before a reorg… | The refusal is for funds, and there is no wait |
| | a declined transfer is remembered through many others… | Default, with the new code |
| | the list of transfers that an earlier build stored… | Deleted with its code. `stored.test.ts` runs the released build |
