# A new that reused a replace's ID made cancels by that ID fail

## Found by

The model tester of HTTP and WebSocket.

## How it showed

The new rightly got the replace's ack as a repeat. A cancel by that ID at the same gateway then got `refused_no_open_order`, and the order lived.

## Cause

The gateway believed every new that it had sent, whatever the answer.

## Fix

[The shared search](../http.md#any-id-of-a-chain) believes acks. A new that is still in flight is only a guess, which the primary checks.

## Cost

None known.

## Test

`ChainsTest.aNewThatReusesTheIdOfAReplaceDoesNotHideItsChain` in gateway/web and gateway/fix, and `norDoesOneThatIsStillInFlight` in the first.
