# C2: a link that opened under a tapping finger was paid

## How it showed

The review of c93af6f found it.

A site said "tap as fast as you can", and at the third tap went to the wallet with a link that paid it 90.00. The service worker opened the wallet at once,
Pay is always in the same place, and the next tap paid. The exit page and the backup file were as open to it.

An internal review of the first fix found that it could lock a rider out of the exit. If a browser dates its events by a clock that is behind the page's, every press looked too early.
That was shown with a clock that a test had skewed, and has not been seen in a real browser.

## Cause

Every button worked from its first frame. The form guarded against a held Enter key, by where it put the focus, and against nothing else.

## Fix

`web/src/ui/guard.ts` listens on the window, ahead of every control, and cancels a click on any button, checkbox or radio button while the page is locked.
Enter in a field is such a click too. So no form has to remember it. Only the explorer's search is left out.

A page locks when it loads, when its content arrives, when a payment link reaches it, when it loses or gains the focus, when it is hidden or shown, and when
it comes back from the history. It unlocks one second after its next frame, if it is in front. A touch or a key before that starts a wait of two seconds,
and so does letting go of that touch or key, so neither steady tapping nor a long press gets through. A repeating Enter never counts. Presses are judged by
the time at which they happened, and not by when a busy page gets round to them. In a frame a page never unlocks: nodes forbid frames, but a saved copy has no headers.

A press at an unlocked page also counts if it is dated two seconds after the last one that came too soon. That compares one event's time with another's, so it holds however
the clocks differ. Ceasing to look at the dates once one has seemed wrong would be simpler, but then a page that stalled twice would take steady tapping for a pause.

A page cannot read a rider's mind. One who has had the bill in front of her for a second without touching anything, and then presses Pay, has paid.

## Cost

A rider waits a second after a page opens or comes back to the front, and two if she touches it sooner. The buttons are pale meanwhile, and a line says why
a press did nothing. A backup file cannot be used inside a viewer that frames it. The browser tests wait that second at each page.

## Tests

`web/test/links.test.ts` has the attack as it was found, with the pages' clock moved only between taps, so that a machine that stalls is not taken for a rider who pauses. `web/test/guard.test.ts` holds the pages' clock still, and tries steady tapping on each page, a link that
arrives in an open tab, a page that is uncovered, a long press, keys, a frame, a skewed clock and a page that stalls. Headless Chromium gives every page the focus, so those tests send the
events of a change of focus themselves.
