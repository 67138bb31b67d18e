# A gateway that was out of touch said that there were no instruments

## Found by

The model tester of HTTP and WebSocket.

## How it showed

`instruments` gave an empty list, with 200.

## Cause

It answered with whatever the core had heard after a second.

## Fix

It is rejected as unreachable until a shard has been heard, and then names the shards that are out of touch in `missing_shards`. Rejecting until all
are known would keep clients from starting while one shard is down.

## Cost

One more field in the answer.

## Test

`ListingTest`.
