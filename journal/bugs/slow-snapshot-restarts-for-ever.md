# A slow reader never got to the end of a snapshot

## Found by

The model tester of the clients.

## How it showed

A WebSocket read 250 KB/s of a snapshot of 120,000 orders on four shards. Each shard's started seven times in 100 s, and none ended.

## Cause

All shards' views asked for a page whenever the client had room. Four pages are 2.6 MB of JSON, and a replica drops a view that is not asked for 10 s.

## Fix

A subscription reads one shard's snapshot at a time. A shard that is away has no view under way, and so holds up no other.

That alone only moved the rate at which it happens. So a view also lasts as long as its link: the replica closes a silent link, and the gateway ends the view of a client that has gone.

## Cost

A subscription's snapshots take the sum of their times; not measured. A slow reader keeps one of its firm's places among the gateway's views. A view is still dropped when 32 MB of its orders change before they are read.

## Test

`SnapshotsTest` and `PagedViewTest`.
