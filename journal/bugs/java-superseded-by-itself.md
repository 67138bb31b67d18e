# The Java client stopped for good on its own late logon

## Found by

Seed 585 of the simulator, at c7cc5f3f.

## How it showed

A gateway read two logons of one client together: the one that the client awaited, and then one that it had given up. The first was closed as SUPERSEDED before it had its answer.

## Cause

The gateway took a logon with the same `startedMicros` for a living rival's. The client excuses its own stray logons only on a connection that has been accepted.

## Fix

Only a later start counts as a rival at once. With the same start, the holder must show that it lives, which a stray never does, or else the other is closed as UNAVAILABLE.
Excusing strays on a dial too fixed the seed, but a replaced client could then have gone on dialling for 100 s.

## Test

`SupersededTest.itIsNotStoppedByALogonThatItsOwnProgramHasGivenUp`.
