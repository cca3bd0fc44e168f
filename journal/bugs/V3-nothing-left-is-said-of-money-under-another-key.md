# V3: "nothing left" was said of money under another key

**Found by** an internal review of the pages.

**How it showed.** With $100 on a lost phone, the exit page said that nothing was left. "Moved here" was said after another restore took the money, and of a balance below the opening fee.

**Cause.** The exit page looked only at this phone's key. The wallet took the end of a move for its success.

**Fix.** Both pages run `OtherPhones`, which carries moves on and searches every address of her words before either says that it is done ([decision 356](../decisions/356-where-is-her-money.md)). A restore also lists a phone to which a posted burn is on its way. A wallet that an earlier release made knows only its lost phones, until she next gives her words.

**Test.** `web/test/moves.test.ts`.
