# Open: a made-up cursor hides reports

## Found by

Reading. It was among the [gateway's limits](../gateway.md#limits).

## How it showed

With scripted replicas, a session logged on with a position five past the shard's end. Half a second later ten of its orders were sequenced, and it heard only the last five.
With a true position and report number 1,000, it heard none of the ten. Neither cursor was refused. With a true cursor it heard all.

## Cause

`CursorCheck` starts a reader at once, and drops its doubt as soon as the stream reaches the cursor, however that came about.
Nothing checks the report number, and `Scan.takes` skips every report up to it.

## Fix

None was attempted, for lack of time. We would ask for a fresh position when a cursor is ahead of the gateway, and refuse one that is past the answer.
For the number, refuse the cursor when the first report after `seen` is not above it. That comes late, but before anything is missed.

## Cost

None, since nothing was changed.

## Test

`MadeUpCursorTest`, in which two tests are expected to fail.
