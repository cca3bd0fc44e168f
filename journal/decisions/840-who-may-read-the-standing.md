# 840: Who may read the standing?

**This still holds.**

The standing has a bit for each account, and the chain shows whose each is and what it holds. So whoever could fetch it could list the riders who owe, or who travel on a permit with no balance.
It was served to anyone, for caches' sake ([741](741-how-does-the-standing-reach-100000-gates.md)), and `/agency/riders/ADDRESS` told anyone the reason in a word. With `kestrel up --listen`, any phone was also taken for the administrator.

## The options

They were weighed on paper, and the last was built.

| | Against |
| --- | --- |
| A client certificate for each gate | An authority and renewals for 100,000 gates, which already have keys |
| Each question signed, with its time | A signature to check for every call, and a gate with a wrong clock is shut out |
| The standing enciphered under a key that heartbeats hand out | Any cache could serve it. But each revocation needs a new key at every gate and office, and begins every download again |
| `public, no-cache`, so that a cache asks the office for each caller | The office answers as many calls, and a cache that joins callers' requests leaks it |
| **A badge: the gate's signature of the chain and the agency, in a header** | It is a bearer's secret, as the staff's tokens are. No cache helps |

The office checks a badge once in a run, and the list of gates at every call and every piece, so a revocation counts at once. The updates, their one signature and their pieces are as they were.
A bulletin takes the badges of the gates that are opened on it, so a program of an earlier release needs no change.

## What it costs

- The offices themselves send all of it: by 741's estimate, 200 MB/s at the peak.
- A gate of an earlier release is refused, and goes by its last standing until it is upgraded. An empty standing would have kept its height fresh, but would have stopped every ride at risk.
- A stranger is still told her pass, since it says only which account is hers.
