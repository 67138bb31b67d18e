# With one shard down, `halt --all` halted nothing

## Found by

The model tester of deployment and upgrades.

## How it showed

It said "1 of 2 shards failed", and the healthy shard traded on.

## Cause

It read all shards before it changed any, and a failed read gave the message of a partial change.

## Fix

Each shard is read and changed in a job of its own, for `--all` and for named instruments. The message says that the others obey. A failure before any
change says "nothing was changed".

## Cost

None.

## Test

`OperatorCommandsTest.theShardsInReachObeyThoughAnotherIsDown`.
