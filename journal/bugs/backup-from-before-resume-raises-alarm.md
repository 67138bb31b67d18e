# The manual offered a backup from before a `resume` for a new disk

**Found by** the model tester of the operator's tools.

**How it showed.** "Replacing a disk" said to start the engine on a backup of its site. With one from before a `resume`, the replica stopped with `an operator let the shard go on without it`. Nothing was lost.

**Cause.** Such a folder has no record of the `resume`, so it looks like the one that was left out. That one may hold the only copy of acked actions, and must not be overwritten.

**Fix.** The guard is right, and the step now names which backups will do. The table of alarms gives this cause too.

**Cost.** None.

**Test.** `RestartTest` has the guard.
