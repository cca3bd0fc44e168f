# V6: spent money was shown as spendable

**Found by** an internal review of the pages.

**How it showed.** The balance rose when the operator stopped. A fare that a gate held, and a withdrawal from before an exit, each took part of a later top-up with no warning.

**Cause.** With no operator the page showed the chain's older balance. Nothing told a phone of a fare that was on no chain. And a request in doubt was sent again for a day, whatever had happened since.

**Fix.** The operator's last word stands until the chain has a newer one, less her own unposted payments ([decision 356](../decisions/356-where-is-her-money.md)). The office tells her wallet of held fares ([decision 357](../decisions/357-how-a-phone-learns-of-its-fares.md)). A withdrawal that an exit has overtaken is no longer sent, and can be dismissed. Its signature stays valid for a day, and the page says so.

While the office cannot be reached, no phone can know that a gate has taken its code.

**Tests.** `whereabouts.test.ts`, `fares.test.ts` and `messages.test.ts`, in `web/test`.
