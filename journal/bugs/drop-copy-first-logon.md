# A new drop copy lost the fills of a shard that was out of reach

## Found by

The model tester of FIX.

## How it showed

A copy logged on for the first time during a cut, and was accepted. It never got the far shard's 10 fills from then until the heal.

## Cause

A shard without a mark started from the moment at which it was first reached. One shard's mark is enough for a logon, so that moment could be long after it.

## Fix

`Marks` first searches all shards, for up to 1 s after the first answers. Only if all have no mark is the session new, and then every shard's start is fixed before the Logon is answered.
In every other case a shard without a mark is replayed from position 0.

## Cost

A first logon while a shard is away has no FirstLogon, and a copy's replays the whole history of every shard. A trading session's [no longer does](first-logon-replays-history.md). Any logon while a shard is away takes one more round trip. Not measured.

## Test

`NotesTest.aShardWithoutAMarkIsReplayedIfAnotherHasOne`.
