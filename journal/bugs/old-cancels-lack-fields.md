# A FIX replay of a cancel from before 0.3.0 could lack OrderQty and Price

**Fixed in 0.5.0:** [a report is now a function of the journal](../reports-from-the-journal.md#what-an-event-lacks). The rest of this page is as of 0.4.0.

**Found by** the model developer who made [events describe their orders](../described-orders.md).

**How it shows.** A session replays or resends a cancel or reduce that an earlier release sequenced, and hasn't followed its order. The report has no OrderQty or Price. Nothing in it is false.

**Cause.** Those events have neither, and stored history must replay to the same bytes.

**What was tried.** A mark of an earlier release still has its session read up to 2 million positions back, which supplies both for its own orders.
The ID index has an order's new, but not the replaces that followed, so the rest needs the history from that new on. Such a read [was built for AvgPx](known-07-reports-lack-history.md), and not kept:
it held a session's fills and acks for 3.9 s behind 12 million positions, and has no end with the archive away.

**Test.** `EarlierEventsTest.soHasOneOfAnEarlierRelease` reads the events that 0.2.0 stored, and is expected to fail. It has no FIX session.
