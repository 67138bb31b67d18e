# A backup called a replaced end of the journal final

**Found by** a model tester, by reading. A test with three real replicas then showed it.

**How it showed.** South began an epoch, and was cut off before anyone had its start record. The others went on with an action of North's in that place. The cut ended while South was being backed up.
The backup passed as sound, but a replica that started on it never caught up.

**Cause.** A backup cuts its copy of the history where its journal's events end, and calls the journal final if the history reaches that far without contradicting it.
The action's block was longer than the start record's, so the copy had only a part of it. A part can't be compared, and passed for a block that was still being written.

**Fix.** The journal is called final only if the copy's whole blocks reach its last position. Otherwise the two disagree, and the backup begins again, as it does for a shorter block.

**Cost.** None. A backup that an earlier release made in this way is not mended; an empty folder works in its place.

**Test.** `BackupTest.norIsOneThatALongerBlockReplacesSavedAsFinal`.
