# After a skip, a steady viewer's trades had a gap

**Found by** a model tester, before 0.5.0 was released. The gap was flagged, but the manual allows one only to a viewer that stops reading, or when the trades outgrow their memory.

**Cause.** A skip ends the session that records the trades. It goes on from its cursor, and the node served no viewer until it had caught up. Trades are held for 2 s, so a longer catch-up lost its first ones.

**Fix.** A stream that has begun is sent the trades as they are read, with `current` false. A new stream still waits for the present.
To hold all the trades until the node has caught up would have run into the memory limit, on just the long gaps that are skipped.

**Still so.** A node that reads more trades between two of a viewer's messages than its memory holds shows a gap, as [the limits](../../docs/market-data.md#limits) say.

**Test.** `BurstTest.aStreamMissesNoTradeWhileItsNodeReadsWhatItHasSkipped` got 300 of 500 trades before the fix.
