# A shard whose folder was gone everywhere began again at 1

## Found by

A model tester of storage.

## How it showed

With `shard-1` removed from all three engines, the venue started with no note, and a used ID made a second order.

## Cause

Three empty folders were a first start, whatever else their nodes held.

## Fix

An engine gives every journal a state before it opens any. One that had none is marked if the node's commit log has been written, or another of its shards has promised an epoch. A marked replica says that the shard has been used, so two incomplete folders halt it. An interrupted first start has neither sign. `resume` says how far the two remaining replicas have matched, or that they have nothing.

A [log on another device, or an archive](log-on-device-unseen.md), counts too. If all three engines lose those as well, nothing is left to tell that from a first start.

## Cost

Format 5. A shard that never had an action halts too, if two of its folders are renewed at once.

## Test

`RestartTest.aShardWhoseFoldersAreAllGoneHalts`, `LossTest`.
