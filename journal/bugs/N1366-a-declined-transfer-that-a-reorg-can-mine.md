# N1366: the TypeScript library calls a transfer declined that a second reorg can mine

## How it showed

An internal review found it in the commands, as row 7 of N1245, and only they were fixed. A reorg drops a transfer and its funding. The library calls it declined, as `insufficient_funds`, and both are then mined again.

## Cause

`Transfers` takes the refusal of a put-back for a verdict, as it does that of a first sending. It goes on looking for the transfer, and corrects itself once a block has it.

## Fix

Open, and none has been tried. The commands try a put-back for 40 blocks, and take only `nonce_used` or `expired` for a verdict.

## Tests

In `web/test/putback.test.ts`, "a transfer is not called declined while a second reorg can mine it" is marked. It submits both again itself, after the second reorg.
