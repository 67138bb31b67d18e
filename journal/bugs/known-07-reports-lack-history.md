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

**Open** for what an order did before the upgrade, which no checkpoint holds. The session's own reports supply it as before, up to 2 million positions back. It ends when the last such order does.

The values are in the history, so a fix is not impossible. These were weighed, and none was built:

| answer | why not |
| --- | --- |
| Leave AvgPx out | FIX 4.4 requires it. An engine that validates would reject the report, and lose a fill. |
| Another message type | Only an ExecutionReport tells of a fill, a replace or a status. |
| Leave ClOrdID out | FIX allows it, but a program finds its order by it. With no trail, the gateway can't tell whether an order was ever replaced, so right IDs would go too. The one that is given is always the order's own. |
| Read the order's events when a report needs them | It takes the shard's history since the order, which may be hours long, or in an archive that is away. The session's later reports on that shard must wait, so its answers would take over 2 s. |
| Rebuild the trails at the upgrade | Replicas must have equal trails at one position, so each would have to read the whole history before it matches on, and one that lacks a part could not. |

So AvgPx 0 with a CumQty above 0 means that it is not known: no price is 0. Each fill's LastPx and LastQty are right.

## Cost

One more round trip for such a replace or refusal, and for the shard's reports behind the refusal. An order takes 16 bytes more with [its session's list](disconnect-late-on-large-books.md), and its trail 56, so a memory budget holds about a fifth fewer.
`MemoryBudgetTest` now has one firm rest 10 million on the local cluster, not 12. An event with a trail is longer by its ID and about 5 bytes.

## Test

`OrderStateTest.anotherSessionsOrderHasItsTermsComparedAndItsEndLookedUp` and `theRepeatOfAReplaceHasItsFirstAveragePrice`. `anotherSessionsReplaceLeavesTheAveragePriceAndTheClOrdIdRight` and `TrailsTest` cover the trails. `EarlierOrderTest` is expected to fail.
