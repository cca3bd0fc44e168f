# `KestrelRebased` is silent after a real outage, and a wallet can lose its offline copy

## How it showed

The review of c93af6f found these. After an hour's outage the alert did not fire. A service worker deleted the cache of a newer build that was still arriving. With site data blocked, the pages are blank.

## Cause

The rebase comes before the first scrape, so no rise is seen. The worker deleted every cache but its own. Several modules reached for `localStorage` as they loaded, which throws if site data is blocked.

## Fix

A worker that takes over deletes nothing while a later build is arriving or waiting. That one deletes the earlier caches in its turn.

All pages get their storage from `web/src/ui/storage.ts`. Without any, the explorer and the exit from a backup work as usual. The pages that keep a key say what is wrong, and link to that exit.

The alert also fires for any rebase of a process that is under ten minutes old. An internal review of that found it still silent after an outage that the process lived through,
so it compares with the last sample from before the outage too.

## Cost

An earlier build's cache can stay until the next build has taken over.

## Tests

"a build that takes over does not delete the next one, which is still arriving" and "with site data blocked, each page says so or works", in `web/test/device.test.ts`.
"the operator is down for an hour, and rebases as it comes back", in `deploy/prometheus/alerts_test.yml`. It has gained the series of the process's start, which every node exports, and a check that the alert ends.
