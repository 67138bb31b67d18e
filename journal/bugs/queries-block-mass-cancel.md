# Open queries made the Java client reject a mass cancel

## Found by

The model tester of the clients.

## How it showed

With 1,024 status queries open, a mass cancel was rejected at once.

## Cause

They shared one limit.

## Fix

Mass cancels have a limit of their own.

## Cost

None.

## Test

`ResendOrderTest.openQueriesLeaveRoomForAMassCancel`.
