# Reports of an order that the session doesn't follow lack its history (partly open)

## Found by

Known from the manual, and scripted by the model tester of FIX.

## How it showed

A repeated replace had AvgPx 0. For another session's order, a replace to the other Side was taken, AvgPx was 0, and the owner's next fill had an old ClOrdID. A late cancel after a reconnect was told that a filled order was unknown.

## Cause

Events have neither an order's latest ID nor the value of its fills, and a refusal doesn't say how its order ended. The gateway knew only what the session's own reports had shown.

## Fix

The gateway asks the venue for an order's terms before a replace, and for its end before it reports a late amendment. At first later reports passed that refusal, which broke the order of their numbers, so they now wait. A repeat takes its AvgPx from the order's last eight amendments, and another session's amendment from what this gateway has lately seen.

**Open:** AvgPx and ClOrdID where another session sent or replaced the order, or it is over 2 million positions old. Nothing indexes an order's fills, so looking them up means reading the shard's history since the order, while the session's later fills wait.
The owner isn't told of a replace that doesn't trade, so it can't know when to look. The fix is to keep both values in each resting order and its events, which changes the books, checkpoints and history. That was not attempted.

## Cost

One more round trip for such a replace or refusal, and for the shard's reports behind the refusal. Not measured.

## Test

`OrderStateTest.anotherSessionsOrderHasItsTermsComparedAndItsEndLookedUp` and `theRepeatOfAReplaceHasItsFirstAveragePrice`. `anotherSessionsReplaceLeavesTheAveragePriceAndTheClOrdIdRight` is expected to fail.
