# A FIX session was never told of a second shard's cut

## Found by

The model tester of old venues and recovery, before the release.

## How it showed

A session logged on between two shards' overrides. It was not logged out at the second, and no later Logon had HistoryChanged. It held 260 fills where 189 stood.

## Cause

The connection kept one flag for having told of a change, whatever the shard. Its next receipt then confirmed the second shard's change too.

## Fix

`CutNews` notes what it has told of each shard. Any other change logs the session out, to be told at its next Logon.

## Cost

One more logon for each shard that comes back later.

## Test

`ShardsResumedApartTest.itIsLoggedOutToBeToldOfTheSecondCut`.
