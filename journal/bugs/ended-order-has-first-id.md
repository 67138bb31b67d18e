# A FIX refusal gave an ended order's first ID as OrigClOrdID

**Found by** the model developer who fixed [a related bug](orig-clordid-of-failed-request.md).

**How it showed.** An order was replaced, and ended without a trade. The refusal of a later request had the order's first ID, and not its last accepted one.

**Cause.** The ID index had an entry for an order's end only if it had traded.

**Fix.** From level 7, an amended order's end gets one too. A bit in each block's header says so, since any stretch of the index may be rebuilt by itself.
At first it had no level, so replicas of two releases stored different indexes for the same events.

The first attempt missed a replace that self-trade prevention ends at once, whose event a scan only skimmed. Text seed 49 found that.

**An order that ended before the raise** was still given its first ID, in a refusal from after it. A gateway read the order's own events only if the refusal was old too, or the venue older than trails.
Now the replica says when an order rested before level 7 and has no end in the index (`mayBeUnindexed`), and the gateway reads those events then too. It stops at the order's end, since the refusal may be years later.
Rebuilding old indexes with the missing entries was not tried: replicas compare their indexes, so all would have to change at once.

**Still open.** An OrderStatusRequest reads no events, so an order that expired untraded before level 7 has OrdStatus 4 there, and not C. It could read them in the same way, but would then need a deadline of its own.

**Cost.** One more entry for each amended order that never trades, and one more byte in a replica's answer. A refusal that names such an old order holds up its session's reports from that shard while the order's life is read.

**Test.** `ChainsTest.origClOrdIdIsTheOrdersLastAcceptedIdLiveAndInAReplay`. The simulator's `TrueHistory` no longer excuses such orders. `UntradedEndingsTest` has the raise and a rebuild.
`EarlierReportsTest.aRefusalAfterTheRaiseHasTheLastIdOfAnOrderThatEndedUntradedBeforeIt` has the old orders. The case after it shows what is open, and is expected to fail.
