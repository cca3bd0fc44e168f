# W3: A payout paid nobody, or could not be finished

Found by an internal review of the clients.

**Cause.** `--new` stored nothing before it signed, so its repeat passed for last month's. A rerun sent 1,024 rows at once from an empty account, whose window then closed them. A queued first deposit counted as an open account.

**Fix.** `--new` leaves a mark before any call. Rows that the balance does not cover go one at a time, and get no new try. A closed row gets a new order if base nodes show that it was never paid (J10). A payee who only has a deposit in the queue gets a deposit. **Left:** a row that an older program signed as a payment to an account that never opens.

**Test.** `test/payout_rerun_test.go`.
