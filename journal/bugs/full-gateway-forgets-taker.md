# A full gateway forgot a taker between its fills

**Found by** the model tester of FIX.

**How it showed.** Once a gateway followed as many orders as it may, a replace's second fill had the first ClOrdID and AvgPx 0.

**Cause.** Taking on the maker evicted the taker, whose event describes it only as of its first fill.

**Fix.** A session holds each shard's latest taker outside the cache.

**Cost.** One order for each session and shard.

**Test.** `TextMarketTest.aFullGatewayKeepsATakerUntilItsLastFill`.
