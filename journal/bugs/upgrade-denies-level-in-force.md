# With one engine down, `upgrade` said that a level in force must wait

**Found by** the model tester of the operator's tools, by reading.

**How it showed.** An operator could think that going back was still possible.

**Cause.** A silent replica counted as one without the level.

**Fix.** A shard has the level if any replica says so. The command also says when only some shards have it.

**Cost.** None.

**Test.** `OperatorCommandsTest.aLevelIsInForceThoughOneEngineIsDown`.
