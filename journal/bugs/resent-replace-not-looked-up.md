# A resent reduce or replace that had been acked was rejected with no lookup

**Found by** the model tester who checked a record against the promises.

**How it showed.** With a takeover timeout of 400 ms, North's engine was frozen. A resubmission in North of an acked reduce, which named a replace, got `no_primary` over HTTP. FIX did the same in a test.

**Cause.** There were two. The text ports look up the ID that an amendment names, and rejected it if that took 350 ms, without having asked for its own ID. And the core never asked again for a resubmission whose lookup had gone to a replica that it then left.

**Fix.** Such a resubmission goes to the core with its time already over, so it is looked up and can't be sequenced. The core now treats an expired reduce as it does an expired order, and repeats its lookups when it changes the replica that it asks.

**Cost.** Its reject can take up to 1.5 s longer. An expired reduce is now rejected by the gateway, not the primary.

**Test.** `aResentReduceGetsItsFirstOutcomeThoughItsOrderCanNotBeLookedUpInTime`, in the web's `HeldCancelsTest` and FIX's `SiteLossTest`.
