# Two edits of a firm that waited out an outage landed on different shards

**Found by** the model tester of the operator's tools.

**How it showed.** During an outage one gateway read a new firm's misspelt name and another the right one. Some shards journaled each. Every file with that firm was then refused for good, and a restarted engine exited.

**Cause.** A gateway offered a firm to every shard at once, so each decided by itself.

**Fix.** Shard 0 decides. A seeded shard is offered a firm or its accounts only once shard 0 has them. [Turns](waiting-listings-land-on-two-shards.md) would have left a race.

**Cost.** While shard 0 has no primary, a new firm or new accounts get retryable rejects on every shard.

**Test.** `RivalFirmsTest.shardsThatComeBackOneAfterAnotherDoNotTakeOneEach`.

**Since 0.3.0** [the directory](../directory.md) has taken the place of this fix, and `DirectoryTest` and `DirectoryPlanTest` that of its test.
