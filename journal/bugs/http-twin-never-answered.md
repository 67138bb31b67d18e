# Of overlapping HTTP requests with one ID, the first got 504 or was called a repeat

**Found by** the model tester of the gateway's fixes. The fix for [just-acked-id-is-no-repeat](just-acked-id-is-no-repeat.md) caused it, so no release had it.

**How it showed.** With no fault, in West, the first of two such requests got `unknown` in about 40 of 800 pairs. Of three, all were called repeats in 352 of 800.

**Cause.** A repeat named no request, so it answered all that waited for its ID but the first. A second repeat then took the first too. And the first was put back under a key that the next repeat overwrote.

**Fix.** The core says which request a repeat is for (`Client.onRepeat`), and it answers only that one.

**Cost.** None.

**Test.** The simulator's `OverlappingHttpRequestsTest`.
