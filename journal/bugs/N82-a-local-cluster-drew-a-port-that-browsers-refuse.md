# N82: A local cluster drew a port that browsers refuse

## How it showed

A run of CI failed every test of one file of the pages with "fetch failed", and then hung. The cluster was sound, and its first base node was at port 10080.

## Cause

`kestrel up --port 0` draws from 10,000 upwards. The Fetch standard blocks 10080, so neither a browser nor Node can call it. The harness then left the cluster running, which kept the test's process alive.

## Fix

A local cluster skips that port, and the harness stops a cluster that it cannot reach.

## Cost

None.

## Tests

`TestNoNodeGetsThePortThatBrowsersRefuse`, in `internal/devnet`.
