# Open: a feed snapshot can lack an acked order

## Found by

Reading. The [protocol](../../docs/protocol.md) admits the first half.

## How it showed

In the simulator, North acked position 13, and a subscriber in West then got a snapshot at 12.
With West cut off for 3 s and position 17 acked, it got one at 12 too. Each snapshot is true at the position that it names.

## Cause

`SnapshotView` reads a replica as it stands. Unlike `OpenOrdersQuery`, it asks for no [fresh position](../fresh-queries.md).

## Fix

None was attempted, for lack of time. We would start a `FreshQuery` first, and read the view once the replica has reached its answer.
A snapshot would then take a round trip more, and a site that is cut off would give none.

## Cost

None, since nothing was changed.

## Test

`StaleSnapshotTest`, whose two tests are expected to fail.
