# N495: two test files raced to unpack the browser

## How it showed

In a full run of CI in a new clone, on a machine with no Chromium of its own, all six tests of `crash.test.ts` failed with `spawn ETXTBSY`.

## Cause

The browser that npm installs unpacks itself on first use, and skips that if its file exists. Test files run side by side, so one tried to start the file that another was still writing.

## Fix

`npm test` unpacks it first, in `test/unpack.ts`. No test changed. A first attempt made that a `pretest` script, which `.npmrc` turns off, and the next run failed alike.

## Cost

None.

## Tests

`make test-web` in a new clone, on a machine with more than eight cores and no Chromium. It is a race, and has no test of its own.
