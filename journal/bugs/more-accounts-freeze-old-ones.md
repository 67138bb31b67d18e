# While shard 0 was away, more accounts for a firm stopped its old ones on every shard

**Found by** the model tester of the fixes for firms. [Letting shard 0 decide](waiting-firms-split-the-shards.md) caused it.

**How it showed.** The venue file widened a firm's range while shard 0 had no primary. Its cancels on old accounts and healthy shards got `no_primary`, and another firm traded with the order.

**Cause.** An action waited until a journal had the firm's whole range.

**Fix.** It waits only for its own account, and a list of all the firm's orders only for the firm.

**Cost.** None.

**Test.** `RivalFirmsTest.aFirmWhoseNewAccountsMustWaitKeepsItsOldOnes`.

**Since 0.3.0** [the directory](../directory.md) has taken the place of this fix, and `DirectoryTest` and `DirectoryPlanTest` that of its test.
