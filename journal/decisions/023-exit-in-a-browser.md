# 023: How does a browser exit without a copy of the state?

**This has been replaced.** Base nodes now serve an exit's proofs ([059](059-base-node-index.md)), and the page calls them directly ([082](082-key-access-without-the-operator.md)).

## The problem

`kestrel exit` believes nobody, and pays for that with a copy of the state: a 196 MB genesis and 930 MiB of
memory at 4 million accounts ([011](011-stateless-exit.md)). A phone's browser cannot. Yet the button has to work on the day
when the operator is gone, and must never say "your money is out" when it is not.

| Where the proof comes from | Cost to the phone | |
| --- | --- | --- |
| A checkpoint, as on the command line | the figures above | not built |
| The follower, believed | a few calls | a lie ends the exit with the money unclaimed |
| **The follower, checked against a header** | the same calls, and a header | chosen |

The first three steps need no follower at all. Whether the burn is queued, processed and final can be read from
`FindRequest` and two clocks in the tip's header, and a fallback is 41 bytes.

## A proof cannot show that something is missing

A false claim fails its Merkle check. But a follower can also answer "there is no such burn", and that is a
lawful answer: a burn of everything fails if the account is empty. The proved balance is zero either way.

The account's leaf holds its next nonce too. An exit's nonce is drawn from 2^40 values far ahead of all others,
and a failure uses no nonce. So a proved next nonce just above ours means that the burn took effect, and a
follower that has no claim for it is lying. The page says so, and keeps asking. "Just above" is 2^20: wide
enough for payments that count on from the burn, and narrow enough that a second device's exit lands there about
once in a million times. If a second device has leapt further, the check says nothing. Nor does it cover an
ordinary withdrawal that the follower hides; that stays claimable through any other.

The first version made this check only in the last round, so a follower could have hidden an earlier round's
burn. It is now made in each. With the check taken out, the test of seven lies fails.

None of this helps against a follower that serves false code, or false headers through its relay.
[docs/wallet.md](../../docs/wallet.md#what-the-page-trusts) says so first.

## What is stored

The command line keeps nothing, and finds its burn again by reading the queue. With 200,000 entries waiting
that is some 20 MB, so the page stores its signed burns and proved claims instead, and reads the rest from the
chain at each step. The price is that a second device starts a burn of its own.

## What went wrong

- **A quadratic outbox.** Each poll rewrote the stored outbox once for every item in it. No test of one rider
  noticed. A run with 200 wallets in one process timed out, and a poll of 250 items turned out to take 1,184 ms
  of CPU. Writing only when there is news made that 3 ms. The same run then passed, on a less busy machine:
  4,024 payments with nodes paused and killed, and 200 exits through three reorgs, right to the cent.
- **Money counted twice.** A screenshot showed "$40.00, and $40.00 more is on its way". The operator had
  credited a deposit that it had not yet posted. Every assertion had passed.

## Under load

Chromium against a follower of a chain at 10,000 payments a second, with 200,000 accounts and 500 ms blocks. The
machine's load average was over 200 on 32 cores, so these show only that it works.

| | |
| --- | --- |
| From pressing Pay to the receipt, 10 times | 146 to 834 ms |
| The whole exit, with the operator up | about 97 s, of which 85 are its 170 blocks |
| The busiest vendor's statement | 136,724 rows in 5 s, leading back to its genesis balance exactly |
| An idle wallet | 114 calls and 41 kB in 10 s |

Polling is the limit. A follower relays 1,000 calls a second to the base chain, and an open wallet makes three
every 1.5 s at the usual block time. That is some 500 open pages for each follower.

## The size of the page

The wallet's script is 82 kB compressed and 254 kB plain, of which 142 kB are the Protocol Buffers and Connect
libraries and the generated code. Hand-written JSON calls would halve it. They would also be a second copy of the
API, in which every 64-bit number arrives as a string or not at all, so the generated client stayed.
