# A takeover made the journal's tools call a sound folder damaged

**Found by** the model tester of the operator's tools, and after the first fix by the next one.

**How it showed.** The site that was being read led a shard, was cut off with an unconfirmed order, and rejoined. `journal backup` exited with 3: `the journal and the history disagree`.
With the command paused during the rejoin, `backup`, `verify` and `trades` all said that the journal ended before what was synced. Nothing was lost.

**Cause.** The tools read the commit log, the journal and the history in turn. The new epoch replaced the unconfirmed end between two of them.

**An attempt that fell short.** `backup` copied a shard again if its copy failed the last check and the original had reached a later epoch. That missed the earlier readings, and the other commands.

**Fix.** All of them read through `Replay.retrying`, which now believes damage only when a second reading finds it too.

**Cost.** Real damage takes longer to report: the journal is read again, and a backup copies that shard twice.

**Test.** `BackupTest.anUnconfirmedEndThatATakeoverReplacesMeanwhileIsNoDamage`, and `VerifierTest.anEndThatIsMissingForOneReadingIsNoDamage`.
