# Family: FIX's view of an order

A FIX report says more than its event did, such as the order's latest ID, status and average price. The gateway filled that in from what the connection had seen. So a replay, another gateway or a drop copy could say something else.
[The list](README.md#fixs-view-of-an-order) has them all.

## Why patching failed

| the patch | what it left |
| --- | --- |
| Each session followed its own open orders. | Another session's [cancel](ended-by-another-session.md) or [replace](fix-reports-stale-price.md) made that view stale. |
| A session kept all its orders' IDs, after [a live order was called rejected](known-06-live-order-rejected.md). | [A new logon knew only two of them](own-live-order-called-rejected.md), so a search of other symbols was added. |
| The gateway asked the shard for [what a report lacked](known-07-reports-lack-history.md). | Waiting reports [filled its heap](fix-held-reports-kill-gateway.md) and [held others up](fix-late-cancels-hold-all-reports.md). |

A connection's memory depends on when it logged on, and a fresh query gives the order as it is now. Neither is the order as the event left it. Each cache, search and time limit closed one gap between them, and could fail in a way of its own.

## What replaced it

A report is made from its event, and what that lacks is read as of that event. The gateway caches only facts that never change. An ID belongs to its account and symbol, so nothing is searched for elsewhere.
[A report is a function of the journal](../reports-from-the-journal.md) has the design, and its one exception.
