# N860: an election made every gate doubt its gateway

## How it showed

At 100,000 taps a second, the loss of a site brought 87,000 further copies and as many pings. The gateways that were left sent three times their usual packets, and their interfaces dropped 68,000 ([248](../decisions/248-what-a-lost-site-adds.md)).

## Cause

A late verdict made a line ill, and in an election every verdict is late. So gates with a good gateway copied each tap, sent new ones to their standbys, half of which were dead, and pinged both lines every 125 ms.
Each ping's answer, which never goes to the sequencer, also cut the line's round trip from 37 ms to 1.

## Fix

A line is ill only once a later copy has beaten it. One copy runs that race while the other taps wait. A line that passes a ping keeps its taps for a while, and its round trip. The standby is not pinged while the first line is well.

## Cost

A gate's second tap on a gateway that has just died waits for the first one's copy, which is up to a round trip more. A packet that is lost just after a ping or a slow verdict is left to TCP.

## Test

`TestALostSiteAddsLittleAtTheSitesThatAreLeft`, in `internal/flow`.
