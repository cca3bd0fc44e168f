# N1482: another purchase sent an old bill

**Found by** an internal review of the commands, on real processes.

**How it showed.** A bill of 20.00 got no verdict, and she paid the till's next. A later `pay` of 1.00 to that till sent the first again: 40.00 for 20.00.

**Cause.** A command with no order first settles any request to its payee that has no verdict, by sending it. [N1391](N1391-an-unanswered-bill-was-sent-beside-the-next.md) had ended that only in the pages.

**Fix.** It never sends a bill so, since any device may have paid the next. Nor does it send an order of its own once she has paid that payee by a bill, or by another kind of request.
It asks what became of the request, and stops with `check_unanswered` until it has had an answer ([N1584](N1584-a-second-repeat-paid-again.md)).

**Cost.** If she does owe the first, she must name its order.

**Tests.** Those that name it in `test/repeats_bills_test.go`.
