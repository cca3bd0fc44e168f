# N1544: empty books waited for gates that were retired long ago

The fix of [N1543](N1543-restored-books-miss-a-replaced-gate.md) caused it.

## How it showed

An internal review retired a gate, and later started the office with empty books and the right list. All gates reported, but `status` said that the list lacked one, and nobody gained standing. A restart did not end that.

## Cause

A tally of the gates ever enrolled can be compared only within one line of books. Empty books left it out until they were whole, and then began a roster of their own.
A gate that had yet to fetch the new standing showed its lost edition again, and that tally was compared with the new roster.

## Fix

Only books that had a roster when the office started go by a tally. In later runs an edition of the mended loss is excused by its time ([N1478](N1478-restored-books-wait-for-a-retired-gate.md)).

Going by that time at once was tried, and left out. A gate that is listed after the wait could then no longer show that the list is still short.

## Tests

`TestEmptyBooksWaitForNoGateThatWasRetiredLongAgo`. `TestAGateThatIsListedAfterTheWaitCanShowThatTheListIsStillShort` fails with what was left out.
