# 851: Other feeds, large tariffs and the pages, tried as users would

## The reference, field by field

It was read at 9e5344c2, with the MBTA's notes on its draft columns. Three readings changed, beside those of [850](../decisions/850-what-do-gates-charge-where-gtfs-is-silent.md):

- With no priorities, an empty area now matches a stop that is in a named area and in an unnamed one, if nothing matches exactly. It had no fare.
- A `transfer_only` rule of a higher priority hid the fare from a rider who had no transfer.
- A station's own `zone_id` was preferred to its platforms'.

Published feeds of the MBTA, Caltrain (two), HART, BART, C-TRAN and SVRTA load. On the MBTA's, each of 31,632 single legs by subway or local bus that had a fare cost 2.40 or 1.70.
222 more had none, and the commonest of those begin or end at a stop of another line. None of the others has expected prices. TriMet's is refused by name, for `contains_id`.

## Files as people save them

Six tables were saved in 46 to 63 ways each.

| Form | Was | Is |
| --- | --- | --- |
| An empty `caps.csv`, one called `Caps.csv.txt`, or one outside the zipped folder | No caps, with no warning | Refused by name |
| `Network_ID` in a header | The column was ignored, or the file refused | Read |
| Lines that end in a carriage return alone | "two columns", or no rows | Refused by name |
| A space after a line's last quote, as WMATA publishes | Refused | Read |
| `1.0` for a whole number; a folder in a folder; a space for the `T` of a time | Refused | Read |

Semicolons, titles and `4.25E+00` in a feed are still refused, with the line.

## Time

These are from three cores of a crowded machine, and are no benchmark. The two large tariffs are made up, with 1,000 zones and a million fares each.

| | Before | After |
| --- | --- | --- |
| A million journeys on the MBTA's feed, three runs in turn | 10.0 to 10.2 s, 980 MB | 5.1 to 5.5 s, 250 MB. It uses every core, and keeps no row |
| The same, in CPU | 11.2 to 11.5 s | 11.5 to 12.1 s |
| Is her next ride a free transfer, in the large v2 tariff? | 7.9 to 13.9 s, each time | 3.6 s once, and then 7 ms |
| 5,000 unbroken legs in the large v1 tariff | Over 100 s | 10.7 s, with the loading. One fare is for 100 legs at most |
| Loading those two, in CPU | 4.9 s and 490 MB; 9.7 s and 1.2 GB | Not changed |

The worst gap was the third. A request for a permit asks it a dozen times or more, and it tried every pair of zones. If no transfer can tell two exits apart, the dearest stands for all.
What is left of the first is spread over maps, allocation and times, and one goroutine reads the rows in about 1.2 s.

## The pages

The words that [796](796-tariffs-top-ups-and-the-desk-tried-from-outside.md) lists are gone from the plain pages. Two of them were not on the screen at all: the line for screen readers gave the chain's amounts, and not the agency's.
No stranger has read the new words. On 2 s blocks with real fees, at a script's speed, three riders on the demo's feed and three on BART's:

| | Seconds |
| --- | --- |
| From the link to an open gate, in four presses | 3.7 to 4.1 |
| Until her screen says that the code was accepted | 12.1 to 20.3. It waits for the gate's next report, and the wallet's next question |
| From the desk's sign-in to a corrected missing exit | 0.9 to 1.2 |

`camera.ts` still tries for 90 s, since a starved machine can photograph any number of wrong turns. But it now tries again only for a code that was new by the true clock or by the phone's, and so does `commuter.test.ts`.
The ten seconds are held on a virtual clock, over 24 renewals and not 5.
