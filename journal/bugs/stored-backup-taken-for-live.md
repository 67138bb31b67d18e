# A backup that was kept under `data/` was judged as a live folder

**Found by** the model tester of the operator's fixes. The fix for [restored-venue-file](restored-venue-file.md) caused it, so no release had it.

**How it showed.** `verify` and `trades` exited with 4 on `data/backup-2027-01-05`.

**Cause.** Any backup under a folder named `data` counted as restored.

**Fix.** It counts as restored only in the folder of one of the venue's engines.

**Cost.** None.

**Test.** `JournalCommandTest.aReplicaThatIsBehindNeverPassesForCurrent`.
