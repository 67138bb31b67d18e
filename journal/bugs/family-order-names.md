# Family: which order an amendment names

FIX lets a cancel name a replace that has no answer yet. If that replace fails, no shard ever sees its ID, and the ID is free for another order. Each bug here missed the order that was meant, or reached another.
[The list](README.md#which-order-an-amendment-names) has them all.

## Why patching failed

| the patch | what it left |
| --- | --- |
| The gateway remembered failed requests and searched the chain, after [a cancel behind a rejected replace missed](cancel-behind-rejected-replace.md). | The search [followed an ID that had been used again](gateway-search-follows-reused-id.md). |
| Each reference was [bound as it was read](reused-id-redirects-open-request.md). | A port can't see [a reuse at another port](id-reused-elsewhere-redirects-request.md). |
| The primary chose from [a list of dated names](../order-names.md). | [A sound chain was called ambiguous](name-just-after-its-use.md), and [a refused copy led a cancel to a later order](refused-copy-cancels-reused-id.md). |
| Failed IDs were stored in the shards, after [a cancel missed across a failover](fix-cancel-misses-after-failover.md). | That log [became unreadable when full](full-failed-id-log-unreadable.md), and [missed what failed in an outage](outage-rejects-never-stored.md). |

All of them tried to learn what an ID had meant when the client named it. That needs the order of a client's sending and a primary's sequencing, which neither a gateway's memory nor two clocks can give.
The code grew to 2,800 lines, and still could cancel the wrong order.

## What replaced it

An ID means only what the journal says. For an amendment with no ack, the connection that sent it repeats the client's own word on where the chain began, and the primary checks that against journaled counts.
If it can't be sure, it touches nothing. The price is that a failed ID names no order on another connection. [The journal names the order](../chain-roots.md) has the rule and the options.
