# N1648: a bill's failed try was forced again, in place of the next

**Found by** an internal review of N1642's fix, on real processes.

**How it showed.** A decline was lost, and `status` then showed it. `force pay --order` waited for 30 s and ended with `busy`.

**Cause.** One field said both which try comes next and whether repeats stop. That fix held it back for the second, and so changed the first.

**Fix.** The mark of [N1647](N1647-a-named-repeat-unlocked-a-bill.md) stops repeats, and the field says what she was told, as before.

**Test.** `TestABillThatIsSaidToHaveFailedGetsItsNextTry`.
