# W5: A statement closed on a false balance

Found by an internal review of the clients.

**Cause.** A proof that failed, was old, or lay outside the follower's own period counted as no proof, and so did a denial of the account.

**Fix.** The base chain says whether the period reaches the present. If so, the statement closes exactly on the proved balance, or fails. **Cost:** it waits for a follower to reach the tip, and fails if the base nodes that it was given are silent.

**Test.** `TestNoFollowerTalksAStatementOutOfItsProof`.
