# N290: in a shortage of disk, the exit page never collected a withdrawal

## How it showed

An internal review of the fix for [C5](C5-a-stranger-can-fill-every-base-disk.md) brought the disks near their reserve. A rider who had exited before, and had a final withdrawal waiting, pressed "Get my money out".
The page stayed at its first step for as long as the shortage lasted. `kestrel exit` did the same if she had been paid and had withdrawn within eight blocks.

## Cause

C5's fix answered `busy` to another exit of an account that looked empty. Clients cannot prove that it is, so they send one before they claim, and keep trying.

## Fix

Such an exit is no longer turned away. It waits for its address's turn at a ration of one a second for each node. No client has changed, and none has to believe a node that says an account is empty.

## Cost

An attacker can write about 110 MB a day into the reserve, by arithmetic, so a shortage must not be left for weeks. With n addresses he delays such an exit by about n seconds, and no other exit at all:
an internal review measured 52 s with 40. A page waits at most 320 s for one call, so some hundreds of addresses may keep its exit out. That was not tried.

## Tests

`TestARiderLeavesWhileTheOperatorFillsASmallDisk` ended by expecting the refusal. It now requires that the exit is held back while the ration is used up and taken afterwards, and that her first was not rationed.
