# A FIX refusal gave an ended order's first ID as OrigClOrdID

**Found by** the model developer who fixed [a related bug](orig-clordid-of-failed-request.md).

**How it showed.** An order was replaced, and ended without a trade. The refusal of a later request had the order's first ID, and not its last accepted one.

**Cause.** The ID index had an entry for an order's end only if it had traded.

**Fix.** From level 7, an amended order's end gets one too. A bit in each block's header says so, since any stretch of the index may be rebuilt by itself.
At first it had no level, so replicas of two releases stored different indexes for the same events.

The first attempt missed a replace that self-trade prevention ends at once, whose event a scan only skimmed. Text seed 49 found that.

**Cost.** One more entry for each amended order that never trades. An order that ended before the raise may still be given its first ID.

**Test.** `ChainsTest.origClOrdIdIsTheOrdersLastAcceptedIdLiveAndInAReplay`. The simulator's `TrueHistory` no longer excuses such orders. `UntradedEndingsTest` has the raise and a rebuild.
