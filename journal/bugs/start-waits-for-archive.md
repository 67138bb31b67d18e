# A start waited for the archive if its checkpoint was older than the archived events

**Found by** the simulator, in `ArchiveFaultTest`, once longer events had moved the files' ends.

**How it showed.** After a power cut with the archive away, South stayed in recovery for as long as the archive was missing. The manual says that a start needs no archive.
It takes a `recent_history_mb` that is smaller than the events since the last checkpoint.

**Cause.** A replay holds each block that it makes again against the stored one, and the replica served only once all had been read.

**Fix.** Blocks that are in the archive are checked on the side, when it answers (`HistoryCheck`). A difference still raises the alarm.
Keeping those files out of the archive would have broken the cap, or forced a checkpoint of large books for every few files.

**Cost.** A wrong archived block is found a little after the replica has begun to serve. At first it was [missed if the archive was away](wrong-archived-block-not-found.md).

**Test.** `ArchiveFaultTest.restartsAndTradingNeedNoArchive`.
