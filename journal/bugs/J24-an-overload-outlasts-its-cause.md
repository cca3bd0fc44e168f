# J3, J20, J23 and J24: an overload outlasts its cause

[293](../decisions/293-who-should-shed-an-overload.md) and [147](../decisions/147-gates-on-a-full-link.md) have the runs: taps that are charged with no verdict in time, some that end as `unavailable`, and a cluster or a shared link that stays slow.

**They are open, with no new attempt.** `lab/stress overload` refused to run on the four cores at hand, and the machine's load of 300 would have made any figure worthless. 293 says what to try next.
The fixes for Q2 and S10 changed when a gate sends copies and when it says `unavailable`, so these runs need repeating. A rider whom `kestrel gate` charges and keeps out is refunded.
