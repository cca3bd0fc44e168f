# 018: A client could shut others out of the base chain at no cost

## The problem

The rules had been searched for ways to steal. We had not asked what somebody can do who pays nothing and only wants
others to wait. Since there are no fees, the answer has to come from the pool and the base API.

None of the thefts in `kestrel drill hostile` worked, at any size. Reading the pool and the API as an attacker turned up
four ways to starve someone. Each was shown by a test that failed first.

| Attack | Cost | Effect | Now |
| --- | --- | --- | --- |
| Send the operator's old batches again | none: they are on the chain | They fill the batches' pool until the next block, every block. The next real batch is `busy`, and in time goes stale | A batch whose parent the inbox has passed is refused at once |
| Deposits from keys without money, or of one cent many times over | none, or a cent | The deposits' pool is full, and nobody can top up | A sender who cannot pay is refused at once. An account's first waiting deposit has room of its own, as a first burn has |
| Wait for one pooled transaction two million times | bandwidth | The node refused every call that wanted to wait, a rider's exit too | The transaction goes into the pool anyway, and the caller is told to ask again |
| Send most of 64 requests of 4 MiB, and stop | 256 MiB a minute | They hold all the room for bytes in flight, so no batch gets in | When that room runs out, whatever has been arriving for over 2 s is cut off |

The wrong guess behind the first two was that a signature is a cost. The pool screened only the kinds "that need no money
to send". But a signed batch can be copied, and a key is free. The other two were limits that protected the node and
so became a lever against its users.

For the cent, we also weighed reserving each sender's waiting deposits against its balance. That needs sums in the pool,
and stops nobody who has $2,622, which fills the pool with real one-cent deposits. Room for first deposits reuses the rule
for exits, and takes 524,288 funded accounts to fill.

## What is left

**Bad signatures slow the chain.** In groups of 256, a good signature took 22 µs to check and a bad one 62 µs, as the group
fails and each is checked again. A full block holds 908,624, so 56 s of one core on each base node. Settlement has 24 blocks
of slack, and then blocks wait for it. With eight such blocks, three nodes on one 32-core machine, and other work keeping its
load average at 100 to 160, the longest gap between blocks was 17.5 s. The floods alone stretched one to 2.9 s.

Deadlines are counted in blocks, so no promise breaks, but exits take longer by the clock. We left it. Voiding a batch at its
first bad signature would change the rule that execution is total, and an operator could still fill blocks with good ones at a
third of the cost. The real remedy is the genesis: at 2 s, the default 64 MiB of batches needs 28 cores a node in the worst
case, and 30,000 payments a second use less than a tenth of it.

**Enough accounts can crowd an exit.** Whoever opens 655,360 accounts, for a cent each, and signs 40,960 burns a block can
keep even the room for first burns full. A rider then competes for the places that each block frees. So does one whose old,
unexpired burn the operator has just replayed. Once queued, the deadline holds. Only a fee or a deposit would close this,
and a rider with nothing must be able to leave.

**Bandwidth still wins.** The last fix raises the price of holding a node's room from 4 to 128 MiB a second. It does not
stop someone who has that.

## What chaos found

Over 60 seeds at small sizes found nothing. A full-size run, on the same busy machine, found
that the sequencer did not recover. Outages had left 2.6 million taps waiting. The leader took them on faster than it could
execute them, so gateways gave up after 2 s, and gates sent them again. Finding a second copy meant searching a map for each
of hundreds of batches, which was 63% of the leader's CPU. Three minutes after the last fault it was still 8,193 commands
behind, and 3 million taps had timed out. No promise broke.

Now the maps are by generations of 262,144 requests, and a leader with 65,536 requests unanswered says `busy`. One map for
all would have been simpler, but would delete a block's worth of entries at a time while taps wait. With the same seed, the
backlog was then answered at 35,000 to 80,000 a second.

That run ended with the player out of file descriptors. Go's transport carries on with a handshake that its caller has
abandoned, so a gate left a socket behind with each attempt on a slow gateway. A gate now has one handshake at a time
with each gateway.

## The checks, checked

Seven planted bugs were each run against bench or the drill, built from the same broken code. One was caught badly. With a
nullifier that does not unwind, the base chain keeps answering that a dropped claim was paid. Bench sent it again until it
gave up, and reported only that the run had not ended. It now holds each answer against the block that it names, and
reports P5.
