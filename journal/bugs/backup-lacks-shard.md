# `backup` and `verify` passed a folder that lacked a shard

## Found by

The model tester of the operator's tools.

## How it showed

With an engine's `shard-1` moved away, both exited with 0, and the backup had only shard 0.

## Cause

Only a local cluster's folder was held against the venue file. A data folder gave whichever `shard-N` it had.

## Fix

`Replicas.add` finds the folder's engine by its name, or else by the replicas inside it, as for a backup or `--data`. Each of that engine's shards
must be there. A shard that `--shard` names must be there too. `backup` also refuses two folders of one shard, and says how many of the venue's shards
it copied.

## Cost

A folder that holds only some shards on purpose needs `--shard`.

## Test

`JournalCommandTest.aBackupHasEveryShardOfItsEngineAndTheLiveVenueFileOrItFails`.
