# N1356: one lost packet lost a farewell, and stopped the chain

## How it showed

In an internal review's run with 2% loss, a base node restarted cleanly while another was dead. No block was made for 147 s, until the dead one was started. Dropping one SYN repeated it.

## Cause

The farewell had one dial, whose timeout is no longer than TCP's wait before it repeats a SYN.

## Fix

It is tried five times, always with the same keeper, so that still only one peer can hold it. A stop takes up to four timeouts longer if that keeper freezes just after it has answered.

## Tests

`TestAFarewellOutlastsALostConnection`.
