# G9: the standing froze

## How it showed

Internal reviews found it on real processes. With no base chain one key got 16 rides of a limit of 8. With the office's clock 15 minutes slow, a rider who had exited rode at risk.

## Cause

Only the duty that follows the base chain published. A gate compared the office's time with its own.

## Fix

Publishing is a duty of its own, and goes by the last sight of the chain, which is stored. A run that has not read the exits only takes standing away.
A gate orders updates by serial and the office's time. It counts a height from its own time if the office's cannot be right.
Counting the height on at the office was considered, but gates must know which heights were seen (G3).

## Cost

A gate syncs twice in a round while the office's clock is off.

## Tests

`TestRidesCountWithNoBaseChain`, `TestAWrongClockAtTheOfficeKeepsNoStandingOut`.
