# 751: When may a rider skip the payment?

**This still holds.**

A season ticket, free travel, a reached cap, an open transfer and prepaid credit should open a gate with no payment. Gates have no tariff, and may be out of reach. The options were weighed on paper, and only those in bold were built.

| Option | Against |
| --- | --- |
| A permit for each product, which the gate understands | Every gate needs the tariff |
| One permit for whoever has any product, and the office bills what it did not cover | A rider with a bus pass takes a train, and is a debtor |
| **A permit only where and while any journey would cost her nothing, or her credit covers it** | A transfer that is free only for some legs gets none. She pays, and is credited |

The office finds that by asking the pricer, so it has no rule of its own for any product. The permit lists networks, and a gate compares them with its place.
The end of a transfer was first found by bisection. Random travel showed that a senior, who rides free after the peak, then had a permit through the peak.

**A permit never shuts a gate.** The ticket beside it is always for the entry charge, so one that is late, revoked, forged, over a limit or for another network just costs her that until the night.

## The standing

The plan was that a permit needs her bit of the standing. That fails three riders: one whose top-up came a second ago, one at a bus with yesterday's standing, and one with no account at all.
So a permit names the time from which a standing counts, two minutes on, and only a standing as new as that can withdraw it. A live permit stands in for a balance there.
A key with no account has no bit. Its entries count at a gate for an hour, its prepaid permits last an hour, and staff can revoke them.

A gate at first stopped counting an entry once the office had it. That is ten seconds, so in the two minutes one key could have had 36 rides at each gate. Entries now count for those two minutes.

## Prepaying

A payment with no tap is in doubt until every gate has sealed a day after it, and nobody would wait so long for a permit. Telling it by its amount fails for 20.00 at a fare of 2.50.
So her wallet gives its order a number that follows from her key. Such a payment counts at once for a permit and against a debt, and is held from returns like any other. A cheat who rides on it at a silent gate gains one ride at risk.

A ride on a permit first used up a whole entry charge of her prepayment, so that the rest went back at night and showed that she had travelled. It now uses up its price.

## What was left out

The study would suspend a cap on impossible travel. A rule against two entries within minutes also hits a rider who changes her mind about a bus, so sharing a key is a stated limit.
