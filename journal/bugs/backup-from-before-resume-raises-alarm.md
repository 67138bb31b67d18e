# Open: a new disk that starts on a backup from before a `resume` raises an alarm

**Found by** the model tester of the operator's tools.

**How it showed.** "Replacing a disk" said to start the engine on a backup of its site. With one from before a `resume`, the replica stopped with `an operator let the shard go on without it`. Nothing was lost.

**Cause.** Such a folder has no record of the `resume`, so it looks like the one that was left out. That one may hold the only copy of acked actions, and must not be overwritten.

**What was done.** The step now names which backups will do, and the table of alarms gives this cause. That narrows a promise, and so is no fix. An empty folder still works.

**What is left to try.** A backup's state marks it as a copy. One whose journal leads up to the shard's could be let in, but a backup may be all that is left of the site that was left out. So the replica must ask a peer for the checksum at its own journal's end before it takes anything. No message does that, and a peer that has trimmed its journal could answer only from its history. None of this has been built, and no proof covers the bug.

**Test.** `BackupTest.soDoesOneFromBeforeAResumeThatLostNothing` is expected to fail.
