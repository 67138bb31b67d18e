# A gateway exited when a shard contradicted a file that it had adopted

## Found by

A model that read the code.

## How it showed

Reproduced in a test: the file changed before the gateway had heard from a shard, so the change passed its check. When the shard was heard, the
gateway exited, as would all that had got the file.

## Cause

Any contradiction by a shard that had not yet agreed counted as a start on a wrong file.

## Fix

Only the file of the start can stop a gateway. After a change, it logs the contradiction and takes no instrument or firm from the file.

## Cost

None.

## Test

`SeedingTest`.

**Since 0.3.0** [the directory](../directory.md) has taken the place of this fix, and `DirectoryTest` and `DirectoryPlanTest` that of its test.
