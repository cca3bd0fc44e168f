# N1327: a short list of gates gives debtors standing after a restore

## How it showed

An internal review found it on real processes. The lines of a lost `gates.csv` came back 3 s apart, and the debtor of a gate that was off rode at risk at another.

## Cause

The office had heard every gate that it knew of, and replaced their standing.

## Fix

Open. N1325 mends what wallets are told. The office cannot tell a gate that is yet to be listed from one that was struck off, and gates keep no earlier standing to go back to.

## Tests

`TestAListThatLacksAGateGivesItsDebtorNoStanding` is marked.
