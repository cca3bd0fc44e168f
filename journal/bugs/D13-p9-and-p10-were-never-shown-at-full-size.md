# P9 and P10 have never been shown at full size

This bug is open.

## How it showed

The review of c93af6f found it.

In `drill lockout` all 10,000 riders were paid within the bounds, but 15 of 409 headers came late, and the flooded lanes were full in only 7 to 54% of blocks. Both soaks missed their limit of 10% growth.

## Cause

It is not known.

## Fix

None has been tried. The test needs `-full-size`, some hours and a quiet machine, so CI reports it as not run. It has not been run in this form.

## Tests

These are expected to fail:

- `TestTheLockoutAndTheSoaksPassAtFullSize`, in `lab/drill/full_size_test.go`
