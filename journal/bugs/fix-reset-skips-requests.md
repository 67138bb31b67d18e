# After a reset, some unanswered FIX requests were not asked for again

## Found by

The model tester of FIX, from reading, and that of clients with a script.

## How it showed

With a mark of the old series of numbers on one shard (8), and a later one of the new series on the other (3), a Logon asked from 8.

## Cause

The highest number in any shard's mark counted. A shard that was out of reach during a reset keeps one of the old series.

## Fix

The mark that was written last counts, and a logon writes its number to every shard.

## Cost

None known. If only that stale shard answers at a logon, its number still counts.

## Test

`NotesTest.afterAResetAShardThatWasAwayDoesNotHideUnansweredRequests`.
