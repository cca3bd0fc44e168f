# N1470: secrets were misread as editors save them

## How it showed

An internal review listed every file that the programs read, for more cases of [W11](W11-ordinary-files-and-settings-are-misread-or-refused.md).
With a byte order mark, a token was another token, a certificate's file held "no certificate", and `appointment.json` was "not an appointment's file". `HostsOf` silently found no hosts. This was shown in tests of the packages.

## Cause

Only the wallet's keys were decoded, after they had been read.

## Fix

`pki` reads all of its files through `textfile`, and so does `appoint`. The manual's command for a token's hash keeps only hexadecimal digits, so it agrees with what is read.

## Tests

`TestSecretsAndCertificatesAreReadAsEditorsSaveThem`. `TestAClusterOfTheLastReleaseUpgradesUnderLoad` hands over an appointment that has such a mark.
