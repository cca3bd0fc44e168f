# N1361: empty books leave out an old gate's taps at an earlier fare

## How it showed

An internal review found it on real processes, with a gate of `8ffac259`. The fare changed, and then the office lost its disk. The two taps at the earlier fare stayed `foreign`, and a rider whose exit was final rode at risk. With a new gate neither happened.

## Cause

Empty books learn of earlier fares from the agency's files that gates show, and an old gate shows none. Nor does it show its edition of the standing, so `mayReplace` gives it no new one, by our reading for 90 s.

## Fix

A payment to the agency's payee now counts unless it is above every fare that the books know. It is refunded only at a known fare, so a stolen gate can have no other sale refunded.
A gate that shows no edition gets the standing as soon as all the gates that its edition counts have reported, and no sooner.
A review found that our first version listed no row for those taps, and went by a list that came back in parts.

That left a fare that had been cut, and old gates that kept their standing while another was silent.

## What replaced it

Any ticket to a payee of the agency's counts, and every gate gets the standing at once ([640](../decisions/640-how-does-the-office-answer-from-the-log.md)). So a stolen gate can have a rider billed for any failed payment to the payee, which should take only fares. It still gets only a known fare refunded.

## Tests

`TestEmptyBooksCountAnOldGatesTapsAtAnEarlierFare`, `TestEmptyBooksCountAnOldGatesTapsAtAFareThatWasCut` and `TestAStolenGateGetsNoSmallerPaymentToTheAgencyRefunded`.
