# N1481: a payment took over 30 seconds to answer

**Found by** an internal review, which saw one `pay` run for 40 s. Behind a gateway that always said `busy`, it ran for 90 s.

**Cause.** There were two. Asking for the terms, working out `all` and sending each had 30 s of their own.
And the two further sendings of [N1245](N1245-more-ways-for-the-commands-to-pay-twice.md) followed any `busy`, though they are meant for a request that the operator holds for its sender's gaps.

**Fix.** The steps of a purchase, and those of `send`, share the 30 s. A passphrase's time is still left out. Only a request that is held is sent again, and the command says that it waits.

**Cost.** An overload of over 30 s ends the command with status 3, and slow terms leave less time for the verdict.

**Tests.** `TestTheTimeForTheTermsComesOutOfTheTimeForTheAnswer` and `TestAnOverloadGetsAPaymentOnlyOneSending`.
