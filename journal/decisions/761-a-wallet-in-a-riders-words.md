# What does a rider see, and what is one press away?

**This still holds.**

## The problem

Tried as a new user would, the first ride took seven presses, twelve typed words and 136 s on 2 s blocks. The first screen had three balances, and words such as "base account", "posted" and "reorg".

## What was chosen

**One page with one switch.** A second, simpler wallet would have had to repeat every warning of the first. So the switch hides only what is said of a request that is going well: its tier, its count, its order. Every state that needs her is drawn by the same code either way, and so is a base account that holds money.
The choice lasts as long as the tab, so the wallet opens plain at a gate. The older browser tests have the details shown. `commuter.test.ts` does not, and fails on a list of the chain's words.

**One balance** is her spendable money, what is on its way, and her credit, less uncharged fares. Two sources can count one sum twice, so each is matched by a name and never by time. A top-up is matched to its deposit by the order's number, and a return to the statement by its ID.

**A backup in one press** gives up the check that she has it: no page can tell that a download was saved.

| Option | |
| --- | --- |
| Keep the words until she confirms | A thief of the phone gets every phone's key, against [081](081-seed-on-the-phone.md) |
| Ask for the file back | Three more presses, and a file picker |
| **Forget the words, and remind her until she answers** | "I cannot find it" saves this phone's key, which restores all of its money. The page is not reloaded, which could cancel the download |

A passkey's secret gives the same twelve words, so nothing else knows of it. One that is not backed up is refused. It works only at the site's name, which an exit must not need, so the file is the first choice.

**A till** needs a deposit to open its account, at 1.01. An open call would let anyone spend that of the agency's money for each new key, so a clerk makes it.

**Webhooks** are sent by a command that the shop runs, so no node calls an address that a stranger has chosen, and "final" is checked with a base node. Storing only the feed's cursor would have missed a retraction: the shop hears "posted", the sender dies, a reorg comes, and the old cursor leads to neither event. So messages are stored with the cursor, before they are sent.

## What it takes now

Four presses: Create my wallet, Save a backup file, $20, and the provider's Pay. On 2 s blocks with a fee of 0.01 and an opening fee of 1.00, five newcomers in turn, in Chromium at a script's speed, on a shared and busy machine:

| From opening the link until | Seconds |
| --- | --- |
| the gate opens | 3.8, 3.5, 4.2, 3.8, 3.6; and once 6.4, when the machine was busier |
| her screen says that she is through | 12.2, 19.6, 12.7, 12.2, 12.5 |

About half of the first is the page's load and the second for which no button works. The rest of the second is the gate's next report to the office, and the wallet's next question: a ride on a permit sends the operator nothing that the phone could ask about.

## Wrong guesses

- A ride that began on a permit lost its ticket when her first deposit reached a block, since that closes earlier orders. The screen would never have said that she was through. That ride now goes on.
- The screen's title went by the permit in the code, which by then was the next ride's. It goes by the office's word on the ticket.
- `ride.test.ts` failed once with `stale_code`, which looked like a picture that had aged on a starved machine. That can happen, but there is a likelier cause. A wallet with no signal and a wrong clock tries its own time in every second turn ([561](561-whose-clock-does-a-ride-code-go-by.md)), and a slow machine photographs that turn. The test's rider now holds her phone up again, if the code's time really was out.

## Not built

Printed cards. They need a bit in the standing and a rule at the gate, for a code that has no time and no ticket.
