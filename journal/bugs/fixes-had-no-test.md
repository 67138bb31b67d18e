# Seven fixes had no test

## Found by

A model's review of the history of the fixes.

## How it showed

No test had come with them.

## Cause

Most were found in runs under load, and checked only by such runs.

## Fix

Each now has a test, which was seen to fail with the fix undone. The fake runtime can hold a loop's sockets filled, and tells how much its links were asked to read.

Two parts have none. 8ffe547 also made room in the node's log for two shards' bursts, which changes only speed. And nothing shows that a real socket reads as much in a turn
as it is asked to: a test of that failed in one run of five, for a reason that wasn't found, and was not kept.

The choice of a copy's source held only among the peers that had been heard, which took [another fix](copy-waits-for-backfilling-peer.md).

## Cost

None.

## Test

| fix | test |
| --- | --- |
| ede8363: a checkpoint is copied from the peer that has all events | the simulator's `BackfillTest.anotherEmptiedReplicaCopiesFromThePeerThatHasAll` |
| ede8363: `verify` doesn't call unfetched events damaged | `BackupTest.anEmptiedReplicaThatIsStillFetchingIsNeitherDamagedNorFitForABackup` |
| 0b1242b: Python doesn't retry just before its patience ends | `clients/python/tests/test_last_retry.py` |
| a579f6d: an unanswered lookup is no overload | `HeldCancelsTest.withoutAnyPrimaryACancelIsHeldButHoldsNoOrdersRejectUp` |
| 50c381c and 10be9ee: a shed or filled connection is read faster | `FilledSocketTest` |
| 8ffe547: a lookup tries again if its damage was mended while it read | `StorageFaultTest.aLookupWhoseDamageIsMendedWhileItReadsTriesAgain` |
