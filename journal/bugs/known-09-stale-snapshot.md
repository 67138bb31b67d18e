# A feed snapshot could lack an acked order

## Found by

Reading. The [protocol](../../docs/protocol.md) admits the first half.

## How it showed

In the simulator, North acked position 13, and a subscriber in West then got a snapshot at 12.
With West cut off for 3 s and position 17 acked, it got one at 12 too. Each snapshot is true at the position that it names.

## Cause

`SnapshotView` reads a replica as it stands. Unlike `OpenOrdersQuery`, it asks for no [fresh position](../fresh-queries.md).

## Fix

A snapshot waits for a [fresh position](../fresh-queries.md), and is not taken from a replica that is behind it. A subscription has no reject once it has begun, so it waits while no second site answers.
Its heartbeats say that the shard is out of reach, and the libraries move.

## Cost

A snapshot takes one or two round trips to a second site more, which is 70 to 140 ms in West. A site that is cut off gives none.

## Test

`StaleSnapshotTest`.
