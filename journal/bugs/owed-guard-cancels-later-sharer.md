# A request from a cut cancels a later sharer's orders

**Found by** a model tester, on real processes.

**How it shows.** A sharer asks for cancel-on-disconnect at a cut-off gateway, and leaves. Seconds later another logs on elsewhere without the option, places orders, and stays.
When the cut ends, those orders are cancelled after the first one's period. With no cut, they stay.

**Cause.** The primary drops an [owed request](option-at-logon-never-armed.md) if the session's generation has risen, or its guard has run out, since the request was made. A sharer's order changes neither.
It would switch a guard off, but the shard has none yet, so the journal gets only the order. The request then counts as if it had come after the order, and a connection without the option keeps no guard from running out.
By reading, the same happens if the connection that asked had a generation.

| option | verdict |
| --- | --- |
| Drop the request if the session has had a report since its gateway last heard. | A fill or an HTTP order during the cut would leave a dead program's orders open. |
| Keep the position of each session's last such order on the primary. | A takeover loses it, and cuts cause takeovers. The journal can't rebuild it, since it doesn't tell a sharer's order from one over HTTP. |
| Drop the request while a sharer without the option is connected. | It misses a sharer that has left, and a sharer that only listens would void the request. |
| Journal that an order was a connected sharer's, keep its position in the session's record, and have each request name the position that its gateway had read. | This would be exact, and needs no clock. It changes the journal's and the record's meaning, so it needs a feature level. |

**Fix.** The last of these, in 0.6.0: [a request covers what it has seen](../seen-guards.md). The testers also saw it among freezes, where a gateway read of the order before it read the request. So a request is dated by its arrival.

**Cost.** Feature level 9. See [the design](../seen-guards.md#cost).

**Test.** `OwedGuardTest.itSparesWhatASharerHasSinceSentWithoutTheOption`, and `SeenGuardTest.aRequestThatWaitedInAFrozenGatewayHasNotSeenWhatCameMeanwhile`.
