# A replica that was restored from a chain never finished its index

**Found by** the model tester of recovery.

**How it showed.** A chain crossed a restore. West started on its last increment, called a sound block damaged, and stopped matching.

**Cause.** That of [the second orders](restored-index-of-lost-history.md). Here the lost history's index ended inside a block of the new one, so indexing could not go on from there.

**Fix.** The same.

**Cost.** The same.

**Test.** `IncrementalBackupTest.aReleasedChainThatCrossesARestoreLeavesTheLostHistorysIndexBehind`.
