# After a restore, a sound cursor at the backup's end was refused

## Found by

The model developer of the fix for [resume-revives-deposed-tail](resume-revives-deposed-tail.md), which caused it. No release had it.

## How it showed

A backup of a quiet shard was restored and resumed. Clients that had seen all of it, and no more, were refused.

## Cause

The positions in doubt are those that no journal knows to be final. A batch only says that of the batches before it, so a start forgot it of the last one.

## Fix

The state already notes how far the journal is synced, each second and 60 ms into a pause. A flag now says that this place is final too, and a start believes it if the batch there has the noted checksum.

A backup waits up to 2 s for the replica's history to reach the end of the copied journal. Only final events get there, so it then sets the flag in the copy, also on a busy shard.

We first meant to have the election ask the history. But a history can be that of another journal than the one that wins, and comparing them takes a replay.

Some doubt must stay. Take a journal whose end its replica never knew to be final, beside a lost disk. That end may have been acked, or a later epoch may have acked other actions at the same positions. What is left is the same in both cases, and so is the cursor.

## Cost

A flag of format 5. One more write of the state when finality comes after the note. A backup takes up to 2 s longer for each shard.

## Test

`SecondResumeTest.aCursorThatTheLaterBackupCoversGoesOn`, `BackupTest.aResumeFromABackupDoubtsNothingThatItsHistoryHas`. The wait beside a busy replica has no test of its own.
