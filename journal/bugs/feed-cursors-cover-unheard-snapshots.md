# Feed cursors saved in `onSnapshot` covered symbols that had not been heard

## Found by

A model, by reading.

## How it showed

The cursors already held the snapshot's position at its first symbol, so a restart from them never got the other books.

## Cause

A shard has one cursor, and its snapshot is delivered symbol by symbol.

## Fix

The cursors leave the shard out until its last symbol, and don't cover the snapshot during its statuses.

## Cost

None.

## Test

`HalyardClientTest.feedCursorsCoverASnapshotOnlyAtItsLastSymbol`.
