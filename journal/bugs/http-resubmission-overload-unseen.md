# Over HTTP, an acked order's resubmission got OVERLOAD with no lookup

**Found by** a model tester.

**How it showed.** At a gateway where the firm had used 1,024 other HTTP sessions, the resend of an open order got 429 `overload`. To a resubmission, that means that its ID had no outcome.

**Cause.** The HTTP port's limits on sessions and connections rejected the request before the core, which has that rule, could see it.

**Fix.** Both answer a resubmitted action or mass quote with an unknown.

**Cost.** Past those limits, an action gets 504 in place of 429 unless it says `"resubmission": false`. The body of a request past the limit on connections is now parsed.

**Test.** `SessionLimitTest` and `ConnectionsTest`.
