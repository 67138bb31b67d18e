# A matcher waited for ever behind a damaged segment

## Found by

Reading, by a model that reviewed the code.

## How it showed

In a test, South read a damaged batch for West before its own matcher got there. It then matched nothing more, and said nothing.

## Cause

The shipper moved the journal's start past the damage. The matcher's feed took that for a jump to a checkpoint.

## Fix

The start moves only over what has been matched. So the matcher meets the damage and stops the engine, and a restart repairs it.

## Cost

None.

## Test

`DamagedSegmentTest`.
