# After a restore, `journal` used the backup's venue file for ever

## Found by

The model tester of the operator's tools.

## How it showed

On a folder that was started from a backup, new backups held the old file with its revoked keys, a stale replica was backed up with exit 0, and
`trades` always exited with 4.

## Cause

A `venue.toml` inside the folder came before the one above `data/`, and credentials were looked for beside it. `backup` also went on when it could not
tell whether the folder was current, or had no venue file at all.

## Fix

The live file comes first. A folder's own counts only while all of its replicas are still backups. `backup` fails without a venue file, and unless the
folder is shown to be current. A backup that lies in an engine's place is checked like any other folder.

## Cost

A backup on one machine of a stopped venue needs `--as-is`, and one of a `--data` folder needs `--venue`.

## Test

`JournalCommandTest.aBackupHasEveryShardOfItsEngineAndTheLiveVenueFileOrItFails` and `aReplicaThatIsBehindNeverPassesForCurrent`.
