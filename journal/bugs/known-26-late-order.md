# Open: an order with no deadline can enter the market seconds late

## Found by

The work on [late orders](../late-orders.md), and again the model tester of FIX.

## How it showed

On real processes, a FIX order that the network held for 6 s traded, as did one that the gateway asked for again after 6 s. That was not run again.
In the test, an order comes 2.5 s after the one before it, with the same SendingTime, and rests.

## Cause

Without a deadline, an order's age counts from when the gateway's socket was last empty. Time before that is unseen, and SendingTime is ignored.

## Fix

None was attempted, for lack of time. For FIX we would keep each connection's quickest trip by SendingTime, as `TransitClock` does, and age an order by how much slower it was. A duplicate would count from its OrigSendingTime.
A step in the client's clock must not then reject its orders for long.

A request that carries no time at all can't be fixed: one that was held up is the same bytes, at the same moment, as one that was sent later.

## Cost

None, since nothing was changed.

## Test

`LateOrdersTest.anOrderThatWasHeldUpOnItsWayIsRejected` in the FIX gateway, which is expected to fail. The resent order has no test.
