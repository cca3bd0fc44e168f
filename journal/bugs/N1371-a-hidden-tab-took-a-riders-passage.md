# N1371: a hidden tab took a rider's passage

## How it showed

An internal review found it on real processes. With the gate's page open twice, the tab behind read her code first. She was charged, saw `already_used`, and was not refunded.

## Cause

Every tab read the camera, and reported a passage whether or not anyone could see it.

## Fix

Of the tabs that are showing, only the last that was opened, shown or clicked has the camera, by a Web Lock. A verdict that comes to any other is taken as lost, so the same code opens again, or is refunded.

## Tests

"a verdict that comes once the page is out of sight is no passage" in `web/test/gate.test.ts`, and "only the newest tab of a gate's page has the camera" in `device.test.ts`.
