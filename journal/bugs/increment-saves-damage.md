# An increment saved a damaged file, and said that it was verified

**Found by** the model tester of recovery.

**How it showed.** One byte went bad before the last backup's checkpoint, in the file that held it. The next increment exited with 0, and its restore with 3.

**Cause.** That file is copied again, whole, but the verifier read only from the checkpoint on. An older file that was missing from the source also left a gap that nothing noticed.

**Fix.** The verifier walks the copy from offset 0 (`StoredHistory.firstBreakBefore`). Each stretch must be intact blocks, an archived file, or a file that is inherited.

**Cost.** An increment reads up to one more file for each shard. One that 0.3.0 made with such damage stays damaged, as `--verify-only` says.

**Test.** `IncrementalBackupTest.anIncrementRefusesDamageInWhatItCopiesAgainAndAGapAmongTheOlderFiles`.
