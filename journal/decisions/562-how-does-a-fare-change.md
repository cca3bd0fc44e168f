# How does a fare change, if phones and gates hear at different times?

**This still holds.**

## The problem

When the fare rose, a phone with no signal got `wrong_fare` at every gate, and an updated phone got it on a bus with no signal.

## Options

| | Phone behind | Gate behind |
| --- | --- | --- |
| Announce the change a week ahead | Only if it has had a signal in that week | The same. No change can be made at once, as a stolen payee needs |
| The file lists earlier fares, which gates take for a week | Passes | Refuses |
| Gates take any higher amount | Refused after a rise | Passes a rise, and not a cut or a new payee. It takes any mistaken overpayment |
| The code carries the agency's signature of the new terms | Refused | Passes every change |

We built the second and the fourth. The notice is 72 bytes, and makes a code 745 characters in place of 630. It is carried only while the file lists earlier fares, and verified only when the fare is not the gate's own, so an ordinary tap costs the same.
A notice counts only if its serial is above that of the gate's file. So an old one is worthless at any gate that is in touch.

The cost is that anyone can pay the lower fare for that week, and that a gate of an earlier release cannot read a code with a notice.
The wallet now asks for the file every 30 s and whenever it returns to the screen, where it waited ten minutes.
