# V5: two phones spent her money on fees, and a found phone stayed lost

**Found by** an internal review of the pages.

**How it showed.** Two phones marked each other lost, and the money went back and forth with a fee each time. "I still use it" did not clear the mark. A restore told of one opening fee, and she paid two.

**Cause.** A move sent on whatever it saw, for as long as it saw any. The list of phones did nothing for that choice.

**Fix.** A move does not send again if its last transfer has arrived and left, unless a burn has paid the lost key since. What it leaves is shown, with a button. "I still use it" clears the mark and calls a move off. The chain charges for opening each layer's account, and the restore now tells of both.

Stopping when the new phone's own key is exiting was considered first. A phone with only base money has no exit to see.

**Test.** `web/test/moves.test.ts`.
