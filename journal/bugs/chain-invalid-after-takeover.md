# After a takeover, a sound chain was called invalid

**Found by** the [simulator's text clients](../text-simulator.md), in seed 265. [Dating names by positions](rival-takes-id-in-flight.md) left it. 

**How it shows.** A replace A is sequenced. At a gateway that lags and has not heard of A, a replace B names A, and fails. The primary changes. A cancel of B at that gateway then gets Invalid,
though no ID was used twice, and the order rests. No other order is touched, and a cancel that names the order's first ID reaches it.

**Cause.** The chain is followed only if A had been sequenced when B came, since a later A may be another order's. The primary looked that moment up in a timeline of positions.
A replica kept that in memory, and forgot it when it stopped serving. So the next primary might have no timeline of the moment, and then took A for a later use.

**Fix.** That timeline is gone, and names are dated by stamps, as [the starts of streams](../catch-up.md) are. One final batch seen before a moment dates its whole epoch.
The gateway proves a stamp for the moment from what it has seen, and the primary from the timeline on its disk. The later one counts. A primary still has exact positions for its last three seconds.

That was not enough. In a later seed, a site had been cut off for a whole epoch, so neither its gateway nor its replica had seen any of it. Replicas now send their timelines ahead of each promise.

**Cost.** A dated name is 9 bytes longer. A stamp errs towards early, by up to 1 ms and the time that a batch takes to reach its observer. A name given within that time of its use, just before a takeover, [can still be refused](name-just-after-its-use.md).
Seed 240 showed that while a timeline kept only sightings that gained 4 ms.

**Test.** `ChainAcrossTakeoverTest` restarts every engine, and reboots every engine's machine. `ChainInUnseenEpochTest` has the cut-off site. `ChainAudit` excuses no takeover.
