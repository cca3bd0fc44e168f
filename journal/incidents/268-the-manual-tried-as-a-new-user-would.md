# Deploying, connecting a gate and upgrading, tried as a new user would

An internal review followed the README, the changelog, `docs/` and the samples that they link to, at `3ea9b2c2`, before reading any code.
Both chains were production chains of twelve processes on loopback addresses, with 400 ms blocks.

| Step | Result |
| --- | --- |
| Deploy three sites, and kill the one with both leaders | A payment was confirmed, `status` named the site, and it rejoined |
| Add an office with `--update`, enrol a gate, show one code twice | `open`, then `already_used`. The books showed one fare of 2.75 as paid |
| Upgrade from `a67a205`, with the appointment made in two parts | The old program paid a cent 70 times meanwhile. None failed, and the payee gained 0.70 |

The manual was silent in three places, which are mended:

- A node does not start with the sample topology until the files in `tls-cert` and `tls-key` exist.
- Nothing said how to rehearse on one machine.
- Away from the office, `kestrel ride` needs `--dir` as well as `--agency`.

Left as they are: `status` labels the cold key `owner`, and `init` prints no memory or disk for an office.
Loopback nodes use plain HTTP, so certificates were not tried. Nor were systemd, `rsync`, or parties that keep their secrets apart.

## A short day as a vendor

Under `kestrel up`, a kiosk made four sales through the installed package, the command and the page. It refunded two, asking twice for each, and paid two rows of a UTF-16 file with a title and semicolons.
Three reorgs dropped their orphans, and the payout and then the whole cluster were killed.

100.00 + 4.10 + 7.05 + 2 × 3.20 − 4.10 − 3.20 − 12.50 is 97.75, as the page, the statement and the proved balance all said. The other row took 20.00 of base money, once.
The page's CSV of the day wrote UTC as `+00:00` where the command's has `Z`, and gave the opening balance no block. They agree now.

## Files and networks, tried again at `be927711`

A file for `init` and one for `payout` were each saved in 61 other ways. None was misread.

| | Same result | Refused | Another result, rightly |
| --- | --- | --- | --- |
| `init --development` | 45 | 14 | an emptied cell; no rows |
| `payout` | 47 | 14 | |

Of the refused forms, Macintosh line ends, exponents and a bare `2,000` or `2.000` are ordinary, and refused on purpose. The rest have no amount or address where one belongs.

All twelve scripts from the review of networks and hosts gave their right result, once each. Replicas that are 200 ms apart still elect nobody unless `round-trip` is set, and `status` says so.
Reading the commands found that the office's `--fare` and `--payee` refused `$2.75` and a pasted space. They take them now.
