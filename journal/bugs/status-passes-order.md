# A status request behind its own order said Rejected

## Found by

The model tester of FIX.

## How it showed

With no fault, about a third of status requests that were sent right behind their order got OrdStatus 8, and then the order was New.

## Cause

The request waited for its order's lookup, but not for its answer. A query's barrier covers only what was final before it.

## Fix

It waits for the answer to any request with its ID, in a line of its own, so that orders don't wait with it. After 0.4 s it gets a retryable reject.
It first asks for the ID as it is. Only if that is no order's does it search the chain, which then can't miss anything acked before the request.

## Cost

A status request for an unknown ID takes three round trips, not two. Not measured.

## Test

`SiteLossTest.aStatusRequestIsNotAnsweredBeforeTheOrderThatItNames`.
