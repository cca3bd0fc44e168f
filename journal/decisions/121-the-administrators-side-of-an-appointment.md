# How does an administrator make an appointment safely?

**This still holds.**

## The problem

The rule is one transaction, but the command around it can do lasting harm. An appointment that names a key which was never stored ends all batches, or all appointments.
A reorg can undo one that the command has reported. A command that is run twice can make two keys. And the first appointment needs the operator's key and the base chain's token,
which nobody should hold together.

## Options

| | What goes wrong |
| --- | --- |
| Make a key, send, and return at the first block | A reorg gives the thief his place back, unseen |
| Keep no record. On a second run, reuse the newest key in the file if the chain does not name it | That key may have gone out to the machine that was then stolen. And after an interruption that came too late, the second run replaces the key again |
| **Store the keys, then the signed appointment, and send that until it is final** | Chosen. Only this one was built |

The stored appointment solved two more problems at no cost, by `--sign-only`. It holds no secret, so the operator can hand it to the base chain's administrator.
And between signing and sending, the new key can go out to the replicas.

One ambiguity is left. A run that finds a stored appointment cannot know whether it is a repeat, or a new wish. It takes it for a repeat, says that it has made no key, and removes the file, so the next run makes one.

`sequencer.key` became a list, and not a directory of files. One line is what the last release wrote, and every procedure that copies the file still works.

`init` writes the cold key beside the parties' folders, and in neither. `secrets/base` is handed over, and `secrets/operator` is in daily use for certificates.

Only the first appointment asks whether all nodes are upgraded. A later one is made when the operator's machines may be down or stolen, so it needs only the base chain.

## Figures

One run each, on a busy machine.

| | |
| --- | --- |
| A planned change under load, with the key sent out first (`TestRunbookTheSequencersKeyIsStolen`) | no tap failed, and the longest waited 34 ms |
| A thief who posts in every block (`TestTheGatesOpenAgainAfterTheSequencerKeyIsStolen`) | the gates opened 41 blocks after the appointment |

## What is left

Without `--sign-only`, the replicas of a deployment stand still until they get the file. The command says so, and does not check: no node tells which keys it holds.
Signing reads the mandate from a base node, so the cold key is on a connected machine for that moment. A lost cold key cannot be replaced.
