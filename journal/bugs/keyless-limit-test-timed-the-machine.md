# The test of the limit on requests without a key failed on a busy machine

**Found by** a model that ran the tests under load.

**How it showed.** The firm's request, which followed 2,500 keyless ones on the same connection, got a retryable 429.

**Cause.** The test was wrong. A connection's queries are served one by one, so hundreds of trips to a replica lay before that request, and its 1.5 s ran out. That is an honest reject.

**Fix.** The test runs in simulated time, and now also checks where the limit lies.

**Cost.** None.

**Test.** `MarketSharesTest.requestsWithoutAKeyHaveALimitThatFirmsDoNot`.
