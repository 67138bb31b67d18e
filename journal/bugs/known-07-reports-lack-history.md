# Reports of an order that the session doesn't follow lack its history (partly open)

## Found by

Known from the manual, and scripted by the model tester of FIX.

## How it showed

A repeated replace had AvgPx 0. For another session's order, a replace to the other Side was taken, AvgPx was 0, and the owner's next fill had an old ClOrdID. A late cancel after a reconnect was told that a filled order was unknown.

## Cause

Events have neither an order's latest ID nor the value of its fills, and a refusal doesn't say how its order ended. The gateway knew only what the session's own reports had shown.

## Fix

The gateway asks the venue for an order's terms before a replace, and for its end before it reports a late amendment. At first later reports passed that refusal, which broke the order of their numbers, so they now wait. A repeat takes its AvgPx from the order's last eight amendments, and another session's amendment from what this gateway has lately seen.

That left AvgPx and ClOrdID where another session sent or replaced the order, or it is over 2 million positions old. Nothing indexes an order's fills, so a lookup would read the shard's history since the order,
while the session's later fills wait, and the owner isn't told of a replace that doesn't trade, so it couldn't know when to look.

So a resting order that has been amended or has traded keeps a *trail*: its latest ID and the value of its fills (`book/Trails`). Its events and its status carry that.
Replicas load their checkpoints at different positions, so they must all begin at one place in the journal: the first start record of format 5. Earlier entries replay to the same bytes as before.

**Open** for what an order did before the upgrade, which no checkpoint holds. The session's own reports supply it as before, up to 2 million positions back.

## Cost

One more round trip for such a replace or refusal, and for the shard's reports behind the refusal. An order takes 16 bytes more with [its session's list](disconnect-late-on-large-books.md), and its trail 56, so a memory budget holds about a fifth fewer.
`MemoryBudgetTest` now has one firm rest 10 million on the local cluster, not 12. An event with a trail is longer by its ID and about 5 bytes.

## Test

`OrderStateTest.anotherSessionsOrderHasItsTermsComparedAndItsEndLookedUp` and `theRepeatOfAReplaceHasItsFirstAveragePrice`. `anotherSessionsReplaceLeavesTheAveragePriceAndTheClOrdIdRight` and `TrailsTest` cover the trails. `EarlierOrderTest` is expected to fail.
