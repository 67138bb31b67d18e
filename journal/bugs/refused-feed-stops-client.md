# A refused subscription stopped the whole client

## Found by

A model, by reading.

## How it showed

A Java listener without `onRefused` stopped the client and its trading. Python stopped on any refusal but a cursor's.

## Cause

Both threw on the session's thread.

## Fix

Java ends the subscription and tells `onNotice`. Python logs a warning and subscribes again after a second.

## Cost

None.

## Test

`HalyardClientTest.aRefusedSubscriptionLeavesTheClientTrading`, and `test_a_refused_subscription_is_tried_again_and_stops_nothing`.
