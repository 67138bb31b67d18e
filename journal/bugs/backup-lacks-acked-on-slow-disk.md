# On a slow disk, a backup succeeded without all that was acked

## Found by

A model tester of the operator's tools.

## How it showed

West's syncs took seconds. `journal backup` exited with 0, and the copy had 11 of the 30 trades that were acked before it began.

## Cause

A replica matches what is final elsewhere before its own disk has it, so its history was ahead of its journal. The history showed the folder to be current, but the copy ends where the journal does.

## Fix

The copied journal must account for all the history that the folder had when the copy began. It is copied up to four times, a second apart, and then the command exits with 4. `--as-is` takes it as it is.

## Cost

A stopped folder whose journal lost its end in a power cut needs `--as-is` too.

## Test

`BackupTest.aJournalThatASlowDiskKeepsBehindItsHistoryLeavesNoBackup`.
