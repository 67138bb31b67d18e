# Once a log of failed IDs was full, its new pages couldn't be read

**Found by** the model tester of the fixes. [A fix to that log](fix-cancel-misses-after-failover.md) caused it, and no release had it.

**How it showed.** After 140 rejected replaces and a move, a FIX cancel by the latest ID got `RESERVED`, and the order stayed open.

**Cause.** A page that pushes another out begins with that one's MsgSeqNums, and the parser wanted an entry at the start. That fix's tests named only the ID that was pushed out.

**Fix.** The parser starts at the first entry.

**Cost.** None.

**Test.** `EvictedFailedIdsTest.thePageThatPushedItOutCanBeRead`.
