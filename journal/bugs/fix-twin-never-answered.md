# Of two FIX requests with one ClOrdID, one got no answer

## Found by

The model tester of FIX from reading, and that of clients with a script.

## How it showed

A new order passed a cancel with the same ClOrdID that was waiting for a lookup. One was never answered, and no later mark confirmed a request.

## Cause

An ack names no request, and was booked on the oldest with its ID, which was then never sent.

## Fix

It is booked on the oldest that has gone to the core. Any newer one gets `IN_DOUBT` if it has no other answer after 1.6 s.

## Cost

None known.

## Test

`ChainsTest.aNewThatPassesACancelWithItsIdLeavesNeitherUnanswered` in gateway/fix.
