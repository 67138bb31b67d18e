# A gateway that skipped a gap forgot what closed connections still owed

**Found by** a model tester, on real processes, before 0.5.0 was released.

**How it showed.** In a cut, a connection asked for cancel-on-disconnect and closed. Another, of FIX, rejected a fill and closed. When the cut ended, the gateway [skipped what it had missed](../time-on-separate-machines.md#skipping-what-a-gateway-missed).
The first session's order was never cancelled, and the second's fill never came again, though no process had died. A third session lost its orders before its grace was over, since the time of its leaving was forgotten too.

**Cause.** To skip, a core replaces its whole side of the shard. That took with it the lease, which holds the owed requests, and the queue of writes to sessions' records. Neither has to do with the stream.
A core that starts afresh after a replica's alarm lost them in the same way.

**Fix.** Within an era, the new side takes over both. What was under way on the old links fails, and is tried again as after any broken link.

They are still dropped when an operator's override begins an era, since they name positions and generations of a history that may be lost, and when a core restarts after an internal error.

**Tests.** Two in `LongCutTest`, which fail without the fix. The tester's three scripts pass.
