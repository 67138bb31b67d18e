# A WebSocket cancel with `deadline_ns` was called invalid

## Found by

The model tester of HTTP and WebSocket.

## How it showed

A client that stamped every action had its orders taken and its cancels refused.

## Cause

The field was not read for cancels and reduces, and a field that nothing reads is an error.

## Fix

It is read for every action, and ignored for a cancel.

## Cost

None.

## Test

`SocketTest.aCancelMayHaveADeadlineWhichIsIgnored`.
