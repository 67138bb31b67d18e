# A FIX Logout dropped a failed ID that was still to be stored

**Fixed in 0.5.0,** where [the journal names the order](../chain-roots.md). Failed IDs are no longer stored. On a later connection they name no order, as in FIX 4.4, and the answer says that nothing was cancelled. `FailedLinksTest` tells the story. The rest of this page is about 0.4.0.

**Found by** the model tester of clients. It was a hole in [the log of failed IDs](fix-cancel-misses-after-failover.md).

**How it showed.** The second of two pipelined replaces was rejected. The session logged out at once, logged on elsewhere with a reset, and cancelled by that ID. It got `RESERVED`, and the order stayed open.

**Cause.** The ID's order wasn't known at the reject, so the log meant to look again in 50 ms. Meanwhile it counted as settled, and nothing drove it after the close.

**Fix.** A failed ID is owed until it is stored, or its order can't become known. A Logout waits for that, up to its usual second.
A closed connection's logs go on for a minute, but stop if a later connection has written a page.

What is left then, or never reached its shard, waits until every shard answers (`LeftoverIds`). It is stored unless some shard has the mark of a later logon.

**Still open.** If the session logs on again with a reset during the outage, a cancel by that ID can miss its order. Storing the ID regardless was tried: the later connection may have given it
to a new order, and a cancel of that one then ended the old order. The ID is also dropped if too many closed connections are waiting.

**Cost.** A Logout just after a reject takes 50 ms longer, or a second in an outage. A closed connection that owes an ID stays in memory for a minute, and up to 320 at a gateway stay until the outage ends.
