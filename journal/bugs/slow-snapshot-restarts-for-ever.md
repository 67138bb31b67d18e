# A slow reader never got to the end of a snapshot

## Found by

The model tester of the clients.

## How it showed

A WebSocket read 250 KB/s of a snapshot of 120,000 orders on four shards. Each shard's started seven times in 100 s, and none ended.

## Cause

All shards' views asked for a page whenever the client had room. Four pages are 2.6 MB of JSON, and a replica drops a view that is not asked for 10 s.

## Fix

A subscription reads one shard's snapshot at a time. A shard that is away has no view under way, and so holds up no other.

## Cost

A subscription's snapshots take the sum of their times; not measured. The reader must still take one page within the time that a replica keeps an idle view.

## Test

`SnapshotsTest`.
