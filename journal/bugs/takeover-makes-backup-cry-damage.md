# A takeover made `journal backup` call a sound folder damaged

**Found by** the model tester of the operator's tools.

**How it showed.** The site that was being backed up led a shard, was cut off with an unconfirmed order, and rejoined. The command exited with 3: `the journal and the history disagree`. Nothing was lost.

**Cause.** The journal is copied first, with its unconfirmed end. The new epoch replaced that end before the history was copied.

**Fix.** If the copy fails its check and the original has reached a later epoch, the shard is copied again.

**Cost.** That second copy.

**Test.** `BackupTest.anUnconfirmedEndThatATakeoverReplacesMeanwhileIsNoDamage`.
