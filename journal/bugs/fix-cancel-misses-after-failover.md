# After a failover, a FIX cancel that named a rejected replace missed its order

**Found by** the model tester of the remaining promises.

**How it showed.** A replace got a retryable reject, the session moved, and it cancelled by the replace's ClOrdID. It got `RESERVED`, and the order stayed open.

**Cause.** Only the gateway that rejected a request knew its order, and the next one asks only for unanswered requests.

**Fix.** From level 7, the gateway journals each failed ID with its order's first ID, as soon as it knows that (`FailedIdLog`). A shard keeps each session's last 128 pages, of 1 to about 15 IDs, apart from its record (`EarlierValues`).
The next gateway notes them before it answers the Logon. If a shard is too late for that, a request that names one of its IDs meanwhile gets a retryable reject.

For what has not been stored or has been pushed out, the marks ask for the client's messages again, up to 1,000 back. The gateway notes these and doesn't answer them again.

A page that was written after the last mark could push out IDs which that mark took for stored. `FailedIdsTest` showed it once, on a busy machine. Nor did a mark ask for what an earlier connection had stored.
So a page begins with the MsgSeqNums of the one that it pushes out, and the next logon asks for those too. An inherited page stands for all before the logon.
Holding a page back until a mark covers its victim would lose the newest IDs at a reset.

**Limits.** The log is bounded, as a gateway's own notes are, and a firm's logs share 32 MB on a shard. And if a gateway dies before any primary has the ID, and the client then resets its numbers, no survivor can know it.

**Tried first.** The mark itself held the IDs, and had room for one to five. Putting them in the ID index would need no bound, but the next gateway wouldn't know which to withdraw when one is used again, and could cancel a wrong order.

**Cost.** Up to 35 KB for a session on each shard, and one more query at its logon. A reject can make a journal entry, so a gateway has at most 16 on their way to a shard. A session's value may have 255 characters, not 96.

**Test.** `FailedIdsTest`, `EvictedFailedIdsTest`, and the engine's `SessionRecordsTest.theLatestPagesOfFailedIdsOutliveTheJournalAndStayOutOfTheRecord`.
