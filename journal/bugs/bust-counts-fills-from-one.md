# A bust could undo the neighbouring trade

## Found by

A model that ran the manual's examples, before the command was released.

## Cause

`desk bust SYMBOL SEQUENCE FILL` counted fills from 1, as `journal trades` does. The trade ID that firms and clearing have counts them from 0.
So an operator who was asked to bust `1-2-1`, and typed its last two numbers, would have undone `1-2-0` for good.

## Fix

The command takes no bare numbers. `--trade` takes the whole ID, which must be of the named instrument. `--sequence` and `--fill` take the export's columns,
which are released and so still count from 1.

## Test

`ControlCommandsTest.theDeskAndAFirmLimitBustCancelAndDelist`.
