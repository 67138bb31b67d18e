# Two Java clients of one session threw each other off for ever

## Found by

The model tester of the clients.

## How it showed

The loser went to another site, and came home again.

## Cause

SUPERSEDED was an ordinary close.

## Fix

A logon that is given up stays open for up to 20 s, until its answer shows when the gateway read it. SUPERSEDED stops the client unless such a logon can explain it.
Counting abandoned logons instead would excuse a real rival long after any slow start. Taking a broken connection for an answer failed in the simulator, which delivered its logon later.

## Cost

For 100 s after a logon that got no answer in 20 s, or whose connection broke, a rival is taken for that logon. The client then logs on again, and may stop the rival.
It also let [a dead program's late logon stop its successor](dead-logon-stops-successor.md).
[An older client could also win by moving](older-client-wins-by-moving.md), which has its own fix.

## Test

`GatewayChoiceTest.aRivalStopsTheClient` and `itsOwnLateLogonDoesNotStopTheClientButARivalAfterItDoes`.
