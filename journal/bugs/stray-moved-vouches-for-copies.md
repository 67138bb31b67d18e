# A `moved` file in a running folder vouched for its later copies

## Found by

Reading, by a model that reviewed [the stamp](known-01-old-copy.md).

## How it showed

In a test of the journal, `moved` was made beside a running replica. A copy of the folder then passed for the latest, though it lacked a synced batch.

## Cause

Only a start used the word up, so it stayed while the folder changed, and every copy had it.

## Fix

A running replica looks for the file each second, removes it and says so. A copy that is made within that second still has it, but then the operator has vouched for that very copy.

## Cost

A listing of the journal's folder each second. The word must be given after the engine has stopped.

## Test

`LossTest.aWordThatIsLeftInARunningFolderVouchesForNoLaterCopy`.
