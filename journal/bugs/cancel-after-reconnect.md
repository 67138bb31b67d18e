# After a crash, a cancel of the replace in flight missed its order

## Found by

The model tester of FIX.

## How it showed

The replace was resent and got `IN_DOUBT`. The cancel that named it was told that the order was finished, while it rested.

## Cause

A resent request's OrigClOrdID was never resolved, and the cancel took it for the order's first ID.

## Fix

A resent request is noted in [the shared search](../http.md#any-id-of-a-chain), which walks on from its OrigClOrdID.

## Cost

None known.

## Test

`ChainsTest.theIdOfAReplaceThatWasLostWithItsGatewayStillNamesItsOrder` in gateway/fix.
