# Just after a pause, a gateway called a new instrument unlisted

**Found by** a model tester, on real processes.

**How it showed.** An instrument was listed while a gateway was stopped. When it went on, the requests that had waited got `Invalid`, even the cancel of a resting order.

**Cause.** Its clock for timeouts leaves pauses out, so it still counted as in touch, and it read its clients before the replicas' news.

**Fix.** For one takeover timeout after a pause, an unknown instrument or account gets a retryable reject. [A fresh position for each denial](new-listing-called-invalid.md) has since replaced that.

**Cost.** So did a mistyped symbol then. A key that was added during the pause has not been tried.

**Test.** `DirectoryTest.justAfterAPauseItCallsNoInstrumentUnlisted`.
