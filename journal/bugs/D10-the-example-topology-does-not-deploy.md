# The example topology does not deploy, and phones then get a certificate error

## How it showed

The review of c93af6f found it.

`init` failed for want of `accounts.csv`. Given one, every call of the wallet failed in the browser, and the remedy of a public certificate broke `exit --ca` and the scrapes.

## Cause

The example lacks a file and a certificate. A node shows its own certificate only to a caller that asks for its role by name, which those clients do not.

## Fix

The example has an `accounts.csv`, and `tls-cert` for base nodes and followers. `init` names the nodes of a real chain that have none.

A client with authorities of its own that is shown a certificate from another calls again, and asks for the node's own with an application protocol's name. It checks that one against the host as before.
Asking by the role's name would have dropped the check of the host, and asking at once would have broken a `--ca` that names the authority of `tls-cert`.
At first it called again only for an unknown authority. An internal review of that fix showed that a public certificate which had expired, or named only the public's host,
still shut out `exit --ca` and `status`. It now calls again after any failed check.
Prometheus and the `curl` of SECURITY.md ask by the role's name. A new alert watches the public certificate.

## Cost

Such a client makes two handshakes for each connection. Prometheus has a job for each role, so the label `job` of the operator's nodes changes.

## Tests

`TestTheExampleTopologyDeploys` and all of `browser_certificates_test.go`, in `test`; `TestANodeIsJudgedByItsOwnCertificate` in `internal/rpc`; "a public certificate has 14 days" in `deploy/prometheus/alerts_test.yml`.
