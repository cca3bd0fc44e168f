# N1472: `kestrel books` gave the token to a revoked office

## How it showed

An internal review of a production chain retired the office's machine, and left it running. With the administrator's old copy of `agency.txt`, `kestrel books` sent it the operator's token and printed its books.

## Cause

Each caller had to pass the revoked names on by itself. `books` did not, and nor did the office's own clients.

## Fix

`File.Trust`, which gives a client its authorities, gives it the revoked names too. `books` refuses a revoked office by its address, as `reorg` does for a base node, and by its certificate. It also requires an office's certificate.

## Tests

`TestBooksGivesNoTokenToARevokedOffice`. `TestNoTokenGoesToARevokedNode` now relies on `Trust` alone.
