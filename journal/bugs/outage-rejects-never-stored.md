# A FIX replace that was rejected in an outage was never stored

**Found by** the model tester of clients. It was a hole in [the log of failed IDs](fix-cancel-misses-after-failover.md).

**How it showed.** Two chained replaces got `NO_PRIMARY`. Long after the shard was back, the session moved with a reset, and cancelled by the second's ID. It got `RESERVED`, and the order stayed open.

**Cause.** The second's order is known only once the first's ID has been looked up. That lookup failed in the outage, and nothing made it again.

**Fix.** The ID [stays owed](logout-drops-failed-id.md), and the log has its chain's missing lookups made whenever the shard is in reach.

**Cost.** Up to one more lookup for each such reject. They take at most half of a shard's room for those.

**Test.** `OwedFailedIdsTest.oneFromAnOutageIsStoredAfterIt`.
