# After a kept quote and a restart, the Java client swallowed fills

**Found by** the model tester of the libraries.

**How it showed.** A program restarted from cursors between a kept quote's sides. It heard no more fills, and later left every gateway over a gap in the numbers.

**Cause.** An offer without its bid never counted as whole, so later reports queued behind it. Heartbeats moved the cursor past them.

**Fix.** An offer is whole by itself. In both libraries, no heartbeat moves a shard's cursor while reports of it are held.

**Cost.** None.

**Test.** `HistoryChangeTest.fillsFollowAKeptOfferThatIsResumedWithoutItsBid` and the one after it, and `test_cuts.py`.
