# N1651: a payment that was "not sent" was charged by a later one

**Found by** the last check's record, which broke promise 54 nine times on an overloaded machine.

**How it showed.** With the gateways paused and the wallet's lock held by another command, `pay` of 20.00 ended with status 3. A later `pay` of 1.00 sent it again, and she was charged.

**Cause.** The wallet could not note that nobody had taken it, and said so all the same. Its outbox still had the request as leaving. A refusal already allowed for that.

**Fix.** Neither "try again" nor a hold is told unless the outbox has it. Otherwise the outcome is unknown, with status 4, which is what the next command goes by.

**Test.** `TestNothingIsCalledUnsentUnlessTheOutboxHasThat`.
