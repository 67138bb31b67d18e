# A FIX Logout dropped a failed ID that was still to be stored

**Found by** the model tester of clients. It was a hole in [the log of failed IDs](fix-cancel-misses-after-failover.md).

**How it showed.** The second of two pipelined replaces was rejected. The session logged out at once, logged on elsewhere with a reset, and cancelled by that ID. It got `RESERVED`, and the order stayed open.

**Cause.** The ID's order wasn't known at the reject, so the log meant to look again in 50 ms. Meanwhile it counted as settled, and nothing drove it after the close.

**Fix.** A failed ID is owed until it is stored, or its order can't become known. A Logout waits for that, up to its usual second.
A closed connection's logs go on for a minute, but stop if a later connection has written a page.

**Still open.** If the shard is away for longer than that, or for the whole connection, only the client's resent messages have the ID.

**Cost.** A Logout just after a reject takes 50 ms longer, or a second in an outage. A closed connection that owes an ID stays in memory for up to a minute.

**Test.** `OwedFailedIdsTest.aLogoutWaitsUntilItsOrderIsKnown` and `evenIfItsConnectionHasEndedByThen`. `orEndedOverAMinuteBefore` and `orNeverReachedTheShard` are expected to fail.
