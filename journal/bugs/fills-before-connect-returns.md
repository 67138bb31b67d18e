# The documented restart crashed or hung if a fill was missed

## Found by

The model tester of the clients.

## How it showed

`onFill` heard the replay while `connect` was running, so it had no client to ask for the cursors. Python's `on_report` ran before `async with` had bound the client.

## Cause

Reports were delivered from the logon on.

## Fix

In Java the client's thread waits at the first report until the program has used the client, or for 0.5 s after `connect` returned: nothing shows when a field has been assigned. `connect(keep)` needs no
such guess, and the manual uses it. A failed `connect` delivers nothing, and one whose client has stopped throws. Python holds reports until `__aenter__` has returned.

## Cost

A Java program that only listens, with plain `connect()`, hears its first missed fill 0.5 s later.

## Test

`HalyardClientTest.aMissedFillIsHeardOnlyOnceTheProgramHasItsClient`, and its namesake in `test_session.py`.
