# One cut link cancelled a connected client's orders before it moved

## Found by

The model tester of the clients.

## How it showed

With a grace period of 1 s, the Java client reached West just too late. The Python client did not move at all unless it sent an order.

## Cause

The client waited out a takeover, and then probed one gateway at a time.

## Fix

With cancel-on-disconnect, Java probes one gateway in every site from the first heartbeat that calls a shard unreachable. Python keeps a probe in each other site, since an idle
gateway's WebSocket side wakes slowly. Both move once each gateway has spoken since it could have learned what the other knew, so a takeover moves nobody. The chosen gateway gets a head start
that a nearer one can't beat.

## Cost

Each such Java client opens up to three connections in a takeover. Each such Python client holds two more for good. They count against a gateway's limits.

## Test

`GatewayChoiceTest.withCancelOnDisconnectACutOffGatewayIsLeftInTimeForAFarOne`, and `test_it_leaves_a_gateway_that_is_cut_off_from_one_shard`.
