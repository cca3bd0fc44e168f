# W8: a feed from a time left out payments

**Found by** an internal review of the clients.

**How it showed.** `watch --from` never showed as final what was posted in the 64 blocks before that time. At an older follower it began from now. Its text had no times, and the wrong blocks (J17).

**Cause.** The cursor counted its own block as final. An older follower ignores `from_ms`, and nothing in its answer showed that.

**Fix.** The cursor has what was final at that time. A follower repeats `from_ms`, and the client leaves one that does not. So such a feed needs an upgraded follower, which keeps 64 more blocks.

**Test.** `TestAFeedFromATimeHasWhatBecameFinalAfterIt`.
