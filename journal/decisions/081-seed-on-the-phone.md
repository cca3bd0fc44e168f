# 081: Should a phone keep the seed?

**This still holds.**

**The problem.** A backup was one private key in hexadecimal. A typo in it opened an empty wallet, and pressing "I have kept it" counted as having one (S13).
It is now twelve words, from which each phone's key is derived. A phone's balance is meant to be the most that its thief can take, and a phone that keeps the words gives away every other phone.

| | For | Against |
| --- | --- | --- |
| Keep the words, as most wallets do | They can be shown again | A thief gets every phone, past and future, and moving the money does not help |
| Keep them under the passkey | The same | The passkey is optional, and is often opened by the PIN that a thief has watched |
| Store them until the backup is shown, then delete them | The backup can be put off, and a reload does not lose them | Deleting does not erase: see below. Every page must also withhold the address meanwhile |
| **Never store them: no key exists until the backup has been given back** | Nothing to erase and nothing to withhold | A reload before that means new words. To see her other phones she must give the backup |

We meant to build the third, and tried its storage alone. Words were written to `localStorage` and replaced 10 s later, and Chromium 156 was closed. They were still in
`Local Storage/leveldb/000003.log` in 5 profiles of 5. After making a wallet by typing the words back, as built, they were in no file of 5 profiles. The first two options were only argued.
For the same reason a passkey that is added later may leave this phone's own key on the disk until the browser compacts its log. And a backup file that is left among the downloads
undoes it all; the page says to delete it, and cannot check.

**All twelve words are asked for**, or the file. Asking for three would miss a miscopied word three times in four, and the phone can never show it again.

**The checksum is not enough.** Twelve words carry 4 bits of it: of 20,000 backups with one word replaced by another from the list, 1,275 passed. So typed words are also refused
unless the base chain has seen money under one of their keys. A rider who never had any loses nothing by making a new wallet. The same rule guards a lone key in hexadecimal.

**Which key does a new phone take?** The next unused one is the obvious answer, and wrong: the chain cannot show a phone that has yet to hold money, so a phone stolen
before its first top-up would share its key with its replacement. The new phone draws one of the 20 numbers after the last used, and never 0. Two such phones still collide about once in 20.
A wider gap would make that rarer, and every search longer. A rider whose browser was cleared may choose her old key instead, which keeps a vendor's printed code good.

**How is a lost phone emptied?** An exit cannot be censored or voided, but leaves the thief 64 blocks or more to spend in. A payment is immediate, but needs the operator and an open account,
which a new phone lacks. So the page does both: it pays, or else burns to the new key, and the lost key exits regardless, after which its base money is transferred.
A burn to the lost key itself would have left the money where the thief could race for it. The price is that a new phone pays the opening fee twice, for its base account and at its first top-up.

`web/test/keys.test.ts` covers all of this but the search of the disk.
