# One firm could take all sessions, or all of a book's waiting places, or flood a map

## Found by

A model that read the code.

## How it showed

In a test, one firm's sessions made another's logon UNAVAILABLE. By the code, so it was with the 1,024 FIX sessions and the 256 questions that may
wait for a book. 200,000 IDs with one hash were not in a map after 20 s.

## Cause

The limits were totals. `ScopedId` has a public hash and had no order, so a full bucket was searched from end to end.

## Fix

`FairPlaces` adds a quarter beyond each limit, for firms that have fewer than are still free. Taking the quarter from within the limit was tried
first, and turned away a lone firm that fitted before. `ScopedId` has an order, so a hash map keeps a bucket as a tree. A secret seed would have made
the maps' order differ between runs of the simulator.

## Cost

Up to a quarter more sessions and connections.

## Test

`FailuresTest.oneFirmCannotTakeEverySession` and `FloodsTest.idsWhoseHashesCollideDoNotMakeAMapSlow`.
