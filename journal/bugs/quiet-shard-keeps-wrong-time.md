# A quiet shard kept a corrected clock's error

**Found by** the model tester of replicas.

**How it showed.** Long after the clock was set right, sound dated orders were refused as expired.

**Cause.** Stamps go back only in a new epoch, and the need for one was noticed only when a batch was stamped.

**Fix.** `StampClock.watch` looks on every turn.

**Cost.** None.

**Test.** `ShardTimeTest.aQuietShardLetsGoOfAnErrorThatTwoSitesShared`.
