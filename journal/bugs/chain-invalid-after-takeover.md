# After a takeover, a sound chain can be called invalid

**Found by** the [simulator's text clients](../text-simulator.md), in seed 265. [Dating names by positions](rival-takes-id-in-flight.md) left it. It is open.

**How it shows.** A replace A is sequenced. At a gateway that lags and has not heard of A, a replace B names A, and fails. The primary changes. A cancel of B at that gateway then gets Invalid,
though no ID was used twice, and the order rests. No other order is touched, and a cancel that names the order's first ID reaches it.

**Cause.** The chain is followed only if A had been sequenced when B came, since a later A may be another order's. The primary looks that moment up in its `PositionTimeline`.
A replica keeps that in memory, and forgets it when it stops serving. So the next primary may have no timeline of the moment, and must then take A for a later use.

**Fix.** None has been tried. The timeline of stamps that `PastStamps` keeps on disk outlives a restart, and might date names too.

**Test.** `ChainAcrossTakeoverTest.soItDoesUnderAPrimaryThatHasStartedSince` is expected to fail, and the case beside it passes without the takeover.
`ChainAudit` excuses such an answer only if a later epoch of the shard had begun before it.
