# V3: nothing left is said of money under another key

Open. No fix has been tried.

## How it showed

An internal review marked a phone with $100 as lost, and was told by the exit page that nothing was left. "Moved here" was said after another restore took the money, and of a balance below the opening fee.

## Cause

The wallet's exit page looks only at this phone's key. `Move` ends when it has nothing more to send, whatever has arrived.

## Tests

None yet.
