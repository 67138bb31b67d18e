# A resubmission of an acked ID was rejected on a lagging backup's word

**Found by** the model tester who checked a record against the promises.

**How it showed.** With no fault, an ID was acked in North and at once resubmitted in West, as an expired reduce or as an order past the rate limit. It got `OVERLOAD` or `RATE_LIMIT`, 29 times of 30.

**Cause.** A resubmission that is turned away is looked up in the nearest replica. Its miss was checked with the primary only for an expired order, and [an earlier fix](resent-replace-not-looked-up.md) had sent expired reduces this way too.

**Fix.** While there is a primary, only its miss counts.

**Cost.** Where the primary is in another site, the reject of a resubmission takes a round trip more, and the primary does a lookup. Over HTTP that is every shed or rate-limited action, unless it says `"resubmission": false`.

**Test.** `LaggingSourceTest.anExpiredResubmissionOfAReduceIsLookedUpInThePrimaryToo`.
