# 891: The pages' words, tried as a new user would

Issue 66 asks that someone who has not seen the pages meet no word that a commuter would have to ask about. A model that had read the guides and parts of the browser tests, but not the pages or their source, walked three paths in Chromium at 390 by 844, on `up --demo`, which has no fees. No real commuter has tried them.

All three worked: four presses to a backup and an open gate, a missing exit found and corrected at the desk, and a sale at a new till. None showed a word of the chain. **But the list was not empty.**

## Reworded

| Page | It said | The question | It says |
| --- | --- | --- | --- |
| wallet | This browser has not agreed to keep your wallet … It may agree | Agreed with whom? | This browser may erase your wallet … Add this page to your home screen to make that less likely |
| wallet | is kept by Metro … You can move it | Kept for good? Move it where? | is held by Metro for your fares … You can move it to your wallet |
| wallet | To this address | A street? | To the wallet with this address |
| wallet, desk | Missing exit of Jan 10 | What is missing? | Journey of Jan 10, with no exit recorded |
| desk | Your token | A coin? | Your token (staff password) |
| desk | The balance that the rider sees allows for this | Allows what? | The balance on the rider's phone already counts this |
| desk | Open it for a shop; It is opened | Open what? | Open a shop's till |
| till | Or give its address; Watch this account | Which address, and why watch? | It says where the wallet shows it; Set up this till |
| till | Give this address to the staff at the agency's desk | Which agency? | Show this code to the staff at the transit agency's desk |
| till | Your name | Mine or the shop's, and what for? | Your name, which customers see |
| till | First seen 12:32 | By whom? | This till saw it at 12:32 |

The new words were judged only by the reader who chose them. The manual's pictures still show the old ones.

## Still there

These need more than wording:

- A payer, or a shop that gave no name, is shown as `kes1qvrk…9u90a4`. The desk prints the address with no label, and "address" is still the word for it.
- A till that the desk has opened shows a "Top-up" of 0.01 that nobody at the shop made.
- A corrected journey keeps its old price, 2.75, beside "Corrected". The 0.75 is a row of its own, so she has to subtract.
- The pay dialog says "You have $11.75 to spend" under a balance of 13.75. The reason is at the foot of the page behind it.

## The manual

The README's seven commands and the agency guide's ride through a gate worked as written. `make test` was not run. In the README and the four guides, 19 passages could not be followed at one pass, mostly for a term used before it was explained: float, change, order, entry charge.
Two were untrue. `up` prints five links and not one, and no one page has all the buttons that the README names. And **Move it to my wallet** is not offered while all of her credit is held for recent rides.
