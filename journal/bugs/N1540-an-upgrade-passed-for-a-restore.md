# N1540: an upgrade of the office passed for a restore

## How it showed

An internal review upgraded an office of `8ffac259` while two gates were off, and then started one. `status` said that the books were older than the gates', and nobody gained standing while the other gate was silent.

## Cause

`8ffac259` dropped the names of old editions. The converted books took one that they had published themselves for that of lost books.

## Fix

With its edition, a gate shows the office's time of its last update. Converted books store the time of their last upload, and an edition from before that shows no loss.

A first version excused the gates that the books had not heard lately. But an idle gate of `8ffac259` calls only every 150 blocks, and one that was off at a backup may have come on afterwards, so that would have hidden real losses.
The next let bars move that time on, so a second gate that came back while a third was silent would still have passed for a loss.

## Cost

The time goes in a field that was unused in such an upload. A gate that does not know it, or that went off after the old books' last upload, still counts as a sign of loss.
A loss is missed if the office's clock was set back to before that upload, and every gate's last update is from then.

## Tests

`TestConvertedBooksTakeOnlyALaterEditionForALoss` and `TestAGateShowsWhenItsStandingWasIssued`.
