# V8: the pages give a false reason

Open. No fix has been tried.

## How it showed

An internal review closed the exit page when it said so. A reorg dropped the exit, and nothing happened until the page was opened again. The ride's page also gave false reasons.

## Cause

The notice shows as soon as the exit is queued. The ride's messages have not been traced.

## Tests

A marked test in `web/test/whereabouts.test.ts` shows the exit's notice.
