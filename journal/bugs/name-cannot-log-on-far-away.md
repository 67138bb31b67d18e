# Some of 400 numbered names could not log on in West

## Found by

The model tester of FIX.

## How it showed

`TRADER338` got a Logout after 4 s at every attempt, with all nodes up.

## Cause

Numbered names hash to runs, and it lay 248 numbers from its first. Each step was a write, and so a round trip to the primary.

## Fix

Claims are read at the nearest replica, up to 64 at a time, and only the first that is missing is written. The hash is unchanged, so existing names keep their numbers.

## Cost

A name's first logon takes one more round trip. Not measured.

## Test

`NotesTest.aClaimThatIsThereIsReadWithoutAPrimary`.
