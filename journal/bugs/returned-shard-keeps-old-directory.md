# A shard that had been away went by its old copy of the directory

**Found by** the model tester of [the directory](../directory.md). No release had it.

**How it showed.** Accounts or a key were taken away while shard 1 was away, and shard 0 was away when it came back. The firm's mass cancel took the lost accounts' orders, and a restarted gateway let the key trade.

**Cause.** Gateways carried changes only from shards in touch, and a mass cancel did not wait for them.

**Fix.** They carry shard 0's copy also while it is away. A mass cancel waits until its shard has the firm's present accounts.

**Cost.** A fence entry on each other shard after a resume of shard 0, so that a gateway which has missed the resume can't spread what it lost.

**Test.** `DirectoryTest.aShardThatWasAwayGetsTheChangesBeforeAMassCancelThoughTheFirstIsAwayNow` and `SeedCheckTest.aGatewayThatHasMissedAResumeIsHeardOnlyOnRevocations`.
