# A FIX order could enter the market seconds late

## Found by

The work on [late orders](../late-orders.md), and again the model tester of FIX.

## How it showed

On real processes, a FIX order that the network held for 6 s traded, as did one that the gateway asked for again after 6 s. That was not run again.
In the test, an order comes 2.5 s after the one before it, with the same SendingTime, and rests.

## Cause

Without a deadline, an order's age counts from when the gateway's socket was last empty. Time before that is unseen, and SendingTime is ignored.

## Fix

`SenderClock` keeps each connection's quickest trip by SendingTime, and an order expires a second after it would have arrived by that. A duplicate counts from its OrigSendingTime.

A clock that is set back looks just like a network that has become slow. Waiting for the lateness to pass would reject every order, and accepting it after a while would let a slow network through.
So a late message causes a TestRequest. Its answer left the client after the question left the gateway, which bounds the clocks' offset whatever the network does.
A SendingTime that is far from the venue's clock counts only once it has changed, since the manual allows a constant.

A request that carries no time at all can't be fixed: one that was held up is the same bytes, at the same moment, as one that was sent later.
That leaves HTTP, and binary and WebSocket orders with no deadline. The README's limits say so.

The model tester of the fixes found two gaps. A step of under a second caused no TestRequest, and left orders only the rest of their second, so one that seems 250 ms late now does.
And a clock that stood on a whole second was never given up. It is now, once its answer has a time that had come well before the question.

## Cost

A client whose clock is set back, or stops, has its orders rejected for one round trip. A timestamp is parsed for each message whose SendingTime differs from the last.

## Test

`LateOrdersTest` in the FIX gateway. Its case of a late order had a constant SendingTime, and now has a clock.
