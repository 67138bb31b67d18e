# A gateway never forgets that a FIX session asked too late (refuted)

**Found by** a model, as a lead from reading the code.

**The lead.** `Memory.lateAskers` only grows, so it might fill the heap, or hold a session up for ever.

**What was run.** On a venue in one process, a session was logged out for [asking too late](fix-replay-logs-out-for-ever.md), and then logged on four more times. In the last three it sent a cancel at once.
Where it asked for the Logon's gap, the cancel was answered in 80 ms and 4 ms. Where it did not, the cancel got retryable rejects for 5 s, until the gateway's TestRequest, as [the manual says](../../docs/fix.md#resuming).

**Why it holds.** By calculation, a firm can have 131,070 entries, or about 8 MB, and each takes a logon and over 60 KiB of messages. Forgetting a session would let a slow engine be logged out again.
