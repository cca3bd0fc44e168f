# 079: How are typos in addresses and backups caught?

**This still holds.**

**The problem (S13).** Addresses and backups were bare hexadecimal. `TestATypoInAnAddressMovesNoMoney`, run on the old code, sent 500.00 to an address with
one wrong digit and got `posted`. Bech32m and BIP-39 were given. Three things were left to decide.

## What does the API take?

`go test ./protocol -run xxx -bench KeyText`, on a busy Xeon:

| | Write | Read | Read 16,384, the most in one call |
| --- | --- | --- | --- |
| Hexadecimal | 0.26 µs | 0.07 µs | 1.2 ms |
| Address (btcutil) | 1.4 µs | 1.8 µs | 29 ms |

The last column is arithmetic. Only the codecs were measured, and no API that takes addresses alone was built.

Answers hold addresses, since a person may copy from them. That adds some 2 µs to a receipt that somebody asks for, and nothing to a tap, which carries bytes.
Requests take either form, and our clients send hexadecimal. No command or page shows hexadecimal now, so nobody has any to mistype, and in a request of a production chain a key field only asks a question.
`protocol.ParseKey` takes addresses alone, so that a new flag is safe by default; servers call `api.ParseKey`.

We first overlooked that a stranger can choose the dear form. `GetBaseAccounts` parsed before it took its turn at the cores, and now parses after.
The library's error names the checksum that would make a mistyped address pass, so we never show it.

## Is the words' checksum enough?

No: 12 words have four bits of it. The first "wrong word" that we wrote for the test vectors, *wage* for *wave*, passed. Twenty-four words would let one in 256 through, for twice the copying.
So a seed none of whose phones has ever held money is taken to be mistyped. The web wallet refuses it. `key restore` works with no network, so it only warns, and `key phones` fails.

## How does a lost phone's money move?

These were argued, and only the last was built.

| | Against it |
| --- | --- |
| Pay the balance over | Needs the operator, and takes its word for the balance. A new phone has no account to pay. It misses deposits on their way, and unclaimed withdrawals |
| Exit, then transfer | Leaves the money with the lost key for 128 blocks or more, and a thief can transfer it first |
| **Move what can move at once, and then always exit** | Runs for some 170 to 230 blocks even if nothing is left, though the rider can spend a payment at once |

The exit is the same code with the operator alive or dead, and it keeps no state, so `sweep` can be stopped and run again. A dead gateway costs it 30 seconds.

**What it does not give.** A thief who has the key can race the sweep, and with no operator can take what the exit brings out. A phone whose only money is an unclaimed withdrawal
has no account, so a search does not list it until `kestrel claim` or the sweep has collected that.
