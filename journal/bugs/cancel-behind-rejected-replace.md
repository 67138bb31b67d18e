# A cancel that named a rejected replace was refused for good

## Found by

The model tester of FIX.

## How it showed

A replace got `RATE_LIMIT`, and the cancel behind it named its ClOrdID. That was `RESERVED`, with OrdStatus 8, and the order traded.

## Cause

FIX forgot a replace as soon as it was rejected, and took the lookup's miss for a fact.

## Fix

FIX uses [the shared search](../http.md#any-id-of-a-chain), which remembers every amendment until it is acked, shed ones included. Invalid ones [count only for their connection](invalid-replace-misleads-cancel.md). The text of `RESERVED` now says that only a *new order* with that ID will never trade.
Refusing a replace whose ID is reserved would have left the order alive.

## Cost

A FIX request that names an unanswered amendment waits for one lookup at the primary, as the web's did. Not measured. Another gateway doesn't know the rejected ID.

## Test

`ChainsTest.theIdOfARejectedReplaceStillNamesItsOrder` and `theIdOfAnInvalidReplaceStillNamesItsOrder` in gateway/fix.
