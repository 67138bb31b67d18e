# `check` passed a record with nothing in it

## How it showed

For a record with no actions, `halyard check` printed "no violation" for each promise and exited with 0.

## Cause

A pass meant only that no violation was found.

## Fix

The command fails, and says that there was nothing to check, if the records have no action, report or feed. Logons and heartbeats don't count.
A feed alone is still checked, and so is an empty record among others that are not.

## Cost

None.

## Test

`CheckCommandTest.aRecordWithNothingToCheckFails` and `RecordFileTest.logonsAndHeartbeatsAreNoActivity`.
