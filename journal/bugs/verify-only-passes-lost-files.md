# `--verify-only` passed a chain whose base had lost its files

**Found by** the model tester of the public pages.

**How it showed.** Only the manifest and the ID were left of a full backup that held the chain's index. The check said "can be restored", with no remark.

**Cause.** A missing file of the index was skipped in silence, since an engine can rebuild it. A damaged one failed the check.

**Fix.** A restore and the check now put the folder together with the same code (`Restore.assemble`). Every flaw in the index is a remark for the one, and damage for the other.

**Cost.** None.

**Test.** `IncrementalBackupTest.aBaseThatHasLostPartOfItsIndexFailsTheCheckAndIsRestoredWithARemark`.
