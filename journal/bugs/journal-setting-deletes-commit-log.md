# Setting `journal` to the log's own folder deleted the commit log

**Found by** the model tester of replicas.

**How it showed.** The engine deleted its log and the new copy, and exited. With two sites set so, the shard halted.

**Cause.** After a move, the old folder was deleted with all below it, and the new one was there.

**Fix.** Only the old log's own files are deleted, and then their folder if it is empty. Folders are compared by identity, not by path. Refusing that one setting would not have saved another engine's log in the same folder.

**Cost.** None.

**Test.** `JournalDeviceTest.noSettingDeletesALog` and `aMoveLeavesAnotherNodesLogInTheOldFolder`.
