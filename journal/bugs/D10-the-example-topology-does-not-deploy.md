# The example topology does not deploy, and phones then get a certificate error

This bug is open.

## How it showed

The review of c93af6f found it.

`init` failed for want of `accounts.csv`. Given one, every call of the wallet failed in the browser, and the remedy of a public certificate broke `exit --ca` and the scrapes.

## Cause

The example lacks a file and a certificate. A node shows its own certificate only to a caller that asks for its role by name, which those clients do not.

## Fix

None has been tried. The example should be complete, `init` should speak up, and those clients should ask for the role's name.

## Tests

These are expected to fail:

- `TestABaseNodeThatBrowsersTrustIsStillCheckedByItsAuthority`, in `test/browser_certificates_test.go`
- `TestInitSaysThatBrowsersCannotReachTheBaseNodes`, in `test/browser_certificates_test.go`
- `TestTheExampleTopologyDeploys`, in `test/operating_test.go`
