# A crowd of connections delayed an exit

## How it showed

The review of c93af6f found it.

Against thousands of addresses an exit took up to 23 s to be queued, and P9 was reworded to allow that. And 480 addresses that left a follower's
list of accounts unread had it cut off for one that was reading it.

## Cause

While every connection was younger than 10 s, a newcomer was refused, so getting in was a lottery. Unread answers are evicted by size, and a page of a list
could be larger than its address's share of them.

## Fix

A new address always displaces the oldest connection. That alone would have a crowd displace the sequencer, followers and gates again and again, and a base node cannot tell those from the public.
So a quarter of the connections, first come first served, go last among addresses that hold equally many.

A page of accounts, receipts, claims, events or burns is cut to fit its address's share, as a base node's pieces were already, and a follower writes the web pages in pieces.
Evicting by progress was considered and not built: an attacker chooses how fast he reads, so his share would no longer be that of his addresses.

The README's P9 says again that no flood can raise the bound. It excepts a flood that keeps the rider from reaching a node, which takes a full link, or more handshakes than the node can finish.
The protocol's P9 is as it was before 976e786: more addresses mean more turns ahead of hers.

## Cost

Under a crowd, a new connection lasts only until three quarters of the node's room have turned over, where it had 10 s. That goes for a node that connects during the attack too.
Pages are shorter when hundreds of addresses leave answers unread. An answer about thousands of IDs that the caller named cannot be shortened, and can still be over her share.

## Tests

`TestACrowdOfConnectionsCannotDelayAnExit` now counts blocks and not seconds, and keeps a subscriber from before the crowd. `TestUnreadAnswersCannotCutOffOneThatIsRead` reads the list to its end.
An internal review found that nobody is then cut off at all, since the crowd's pages shrink too. So `TestUnreadAnswersWithNoPagesCannotCutOffOneThatIsRead` has them ask for what has no pages.
The listener has `TestANewAddressAlwaysGetsInAndTheFirstComersStay` and `TestAPageThatFitsItsShareIsNotCutOff`. Its `TestConnectionsAreCounted` expected a new address to be refused, and now expects that of an address that has its share.
