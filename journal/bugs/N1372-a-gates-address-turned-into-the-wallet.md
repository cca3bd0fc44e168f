# N1372: a gate's address turned into the wallet

## How it showed

An internal review found it on real processes. After one visit, the address that `kestrel gate --listen` prints gave the wallet, so a kiosk read no code after a reboot.

## Cause

The service worker answered for the root with `index.html`, and the gate's redirect was never asked for again.

## Fix

When it installs a build, the worker asks where the root leads, and keeps that too. So the address also works before the gate has started.

## Tests

"a gate's address still leads to its page once the browser has kept the site", in `web/test/device.test.ts`.
