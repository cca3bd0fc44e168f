# N1153: `kestrel ride` made codes that gates refuse

## How it showed

An internal review of the gate read it in the code, and tests showed it. After ten hours with no node its ticket was a `short_ticket`, and after a change of fare a `wrong_fare`.

## Cause

Its guess of the height trailed the clock by half a day, as for a payment. It went by the file that it was given.

## Fix

It trails by 9,000 blocks, as the web wallet does, and asks the office for its present file. It still keeps no pass, and says so when the office does not answer.

## Tests

`TestARideThatIsSignedWithNoNodeHasLifeEnoughForAnOutage` and `TestTheRideCommandGoesByTheOfficesFare`.
