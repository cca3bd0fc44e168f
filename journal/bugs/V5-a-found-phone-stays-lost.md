# V5: a found phone stays lost

Open. No fix has been tried.

## How it showed

An internal review had two phones mark each other lost, and the money went back and forth with a fee each time. "I still use it" did not clear the mark.

## Cause

The list of phones does nothing for that choice, and a move cannot be called off.

## Tests

None yet.
