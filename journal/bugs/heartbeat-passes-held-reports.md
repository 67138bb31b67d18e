# A logon's first heartbeat passed the reports that it covered

**Found by** the simulator, once logons with cursors began to wait for their [rank](../generations.md#ranks). A logon with cursors for only some shards always had it.

**How it showed.** The Java client left the gateway, for a gap in its reports. Another client would have moved its cursor past reports that it had yet to read.

**Cause.** Reports are held while a logon's answer is. The heartbeat went out with the answer, ahead of them.

**Fix.** It follows them.

**Test.** `SeedsTest`, with text clients.
