# Reports of an order that the session doesn't follow lack its history

**Fixed in 0.5.0:** [a report is now a function of the journal](../reports-from-the-journal.md#what-an-event-lacks), and `OldOrdersTest` covers orders that were replaced under 0.1.0.
The rest of this page is as of 0.4.0.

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

That left what an order did before the upgrade to 0.2.0, which no checkpoint holds. The session's own reports supplied it, up to 2 million positions back.

The values are in the history, so looking them up was built and tried. A report whose order's value was unknown was held, with the shard's later ones behind it. The gateway found the order's new by its ID,
read the firm's reports from there, and gave the event the trail that they added up to. It changed no format.

It ran on real processes, with one shard on four shared cores. Under 7131027 an order had traded at 100 and been replaced. After the upgrade it traded as much at 102, and its session sent a new order at once. Each row is one run:

| positions since the order | lookup | the fill's ClOrdID and AvgPx | the fill came after | the new order |
| --- | --- | --- | --- | --- |
| 3 million, and 12 million | no | the first, 0 | under 0.01 s | acked in 0.02 s |
| 3 million | yes | the latest, 101.00 | 1.0 s | acked in 1.0 s |
| 12 million | yes | the latest, 101.00 | 3.9 s | `IN_DOUBT`, and acked in 3.9 s |

The answers were right, but **it was not kept**, since the wait is a worse bug:

- At that pace, an order from before one hour of a shard's peak (720 million positions with two shards) would keep its session from hearing any fill or ack there for four minutes. Each such order costs that again, and with the archive away it has no end.
- A limit of a second would reach back 3 million positions, and the session's own reports already reach 2 million.
- It finds the ClOrdID only of an order that has traded. A replace in place leaves no sign in the books, so every order from before the upgrade would have to wait.

These were weighed:

| answer | why not |
| --- | --- |
| Leave AvgPx out | FIX 4.4 requires it. An engine that validates would reject the report, and lose a fill. |
| Another message type | Only an ExecutionReport tells of a fill, a replace or a status. |
| Leave ClOrdID out | FIX allows it, but a program finds its order by it. With no trail, the gateway can't tell whether an order was ever replaced, so right IDs would go too. The one that is given is always the order's own. |
| Rebuild the trails at the upgrade | Replicas must have equal trails at one position, so each would have to read the whole history before it matches on, and one that lacks a part could not. |
| Have the primary read the history once, and journal the trails | **[Built](../described-orders.md#orders-from-before-trails)**, since nothing waits. Reports stay as they are until the read has ended, and in every replay of that time. |

In those, AvgPx is 0, which no price is, and Text says that it is unknown. Each fill's LastPx and LastQty are right.

## Cost

One more round trip for such a replace or refusal, and for the shard's reports behind the refusal. An order takes 16 bytes more with [its session's list](disconnect-late-on-large-books.md), and its trail 56, so a memory budget holds about a fifth fewer.
`MemoryBudgetTest` now has one firm rest 10 million on the local cluster, not 12. An event with a trail is longer by its ID and about 5 bytes.

## Test

`OrderStateTest.anotherSessionsOrderHasItsTermsComparedAndItsEndLookedUp` and `theRepeatOfAReplaceHasItsFirstAveragePrice`. `anotherSessionsReplaceLeavesTheAveragePriceAndTheClOrdIdRight` and `TrailsTest` cover the trails. `EarlierOrderTest` and `StoredFormatsTest` cover earlier orders.
`EarlierEventsTest.soHasOneFromBeforeTrails` shows that replayed events still lack the value, and is expected to fail.
