# Open: after a failover, a FIX cancel that names one of many rejected replaces can miss

**Found by** the model tester of the remaining promises.

**How it showed.** A replace got a retryable reject, the session moved, and it cancelled by the replace's ClOrdID. It got `RESERVED`, and the order stayed open.

**Cause.** Only the gateway that rejected a request knew its order, and the next one asks only for unanswered requests.

**Fix.** From level 7, each shard's mark stores the latest failed IDs of the session's open orders, with those orders' first IDs. The next gateway notes them at the logon. If some don't fit, the marks ask for the client's messages from the first of those, up to 1,000 back. The gateway notes these and doesn't answer them again.

**What remains.** An entry has at most 384 bytes, so a mark holds about five such IDs, or one with IDs of 36 characters. One that doesn't fit is still lost if it is over 1,000 messages old, or the client resets its numbers or doesn't resend. So is one for another session's order. Closing that needs a table of failed IDs in the engines.

**Cost.** A session's value may have 255 characters, not 96.

**Test.** `FailedIdsTest`.
