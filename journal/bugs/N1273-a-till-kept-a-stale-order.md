# N1273: a till kept one order for hours

**Found by** an internal review of the pages, as a lead.

**How it shows,** by reading. A till with one price draws its next bill at the last sale. A rider's account may have forgotten that order by the time that she comes, and her payment then ends as "Unknown".

**Cause.** Only a keystroke replaced an old bill.

**Fix.** The till replaces an unpaid bill after 900 blocks, and still tells if the old one is paid. A link that was copied long ago can still end as "Unknown", with nothing charged.

**Test.** `web/test/idle.test.ts`.
