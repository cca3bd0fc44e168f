# `KestrelRebased` is silent after a real outage, and a wallet can lose its offline copy

This bug is open.

## How it showed

After an hour's outage the alert did not fire. A service worker deleted the cache of a newer build that was still arriving. With site data blocked, the pages are blank.

## Cause

The rebase comes before the first scrape, so no rise is seen. The worker deletes every cache but its own.

## Fix

None has been tried. The alert should go by the time of the last rebase, and the worker should delete only older caches. The blank pages have no test yet.

## Tests

These are expected to fail:

- the whole file, in `deploy/prometheus/known_bug_D12_test.yml`
- "a build that takes over does not delete the next one, which is still arriving", in `web/test/device.test.ts`
