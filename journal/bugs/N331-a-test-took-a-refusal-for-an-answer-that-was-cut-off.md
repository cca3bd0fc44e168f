# N331: a test took a follower's refusal for an answer that was cut off

## How it showed

`TestUnreadAnswersCannotCutOffOneThatIsRead` failed once in about 16 runs under `-race`, at a load average of 160. We repeated it, and it failed in the third run at a load of 490, on 32 cores.

## Cause

The follower lacked a processor, fell five blocks behind, and said `unavailable`: "catching up: at block 29 of 34". It must, since a balance may not be stale. No answer was cut off, but the test counted every error as one.

## Fix

Under `-race` the test asks for the page again a second after that refusal, ten times in all, and after no other error. Without `-race` it is as it was, and CI now runs it so as well. It must still read the whole list five times, beside the same crowd, and one answer that is cut off fails it.

## Cost

None.

## Tests

The fault was in the tests' `readBesideUnread`.
