# A restored folder often lacked the index's ranges

**Found by** a model tester, as a lead. A unit test showed it.

**How it showed.** A backup had no `history/ranges` if the replica had saved them since its last checkpoint. After a restore no peer has them either, so every replica made them from the whole log, and an old shard's lookups went to disk meanwhile. No answer was wrong.

**Cause.** The fix for a lost history's index left out every file that reached past the checkpoint. That is cheap for the latest runs, but the ranges are one file for the whole log.

**Fix.** A backup copies the ranges first, so they cover no more than its events. A restore keeps them if the restored history has the same blocks as that backup, as far as they reach.

**Cost.** The events since that backup's checkpoint are read twice more.

**Test.** `IncrementalBackupTest.rangesFromPastTheCheckpointAreRestoredUnlessALaterBackupHasOtherEventsThere`.
