# A checkpoint's copy never ended on a slow link

**Found by** a model tester, by reading. The simulator then showed it.

**How it showed.** An emptied replica behind links of 100 KB/s was still at position 0 after two minutes.

**Cause.** A call for stored data ended after 960 ms without a whole part of 128 KB, and a checkpoint then began again. The peer also closed the call if one ping was 700 ms late.

**Fix.** Bytes are progress, for checkpoints, events and index files alike. A silent call lasts up to 5 s while replication's link shows that the peer is there, and the peer waits as long for a ping. See [slow links](../slow-links.md).

**Cost.** A call whose own connection has died beside a sound link is replaced after 5 s, and not 960 ms.

**Test.** `NarrowLinkTest.aCheckpointIsCopiedOnceThoughEachPartTakesSeconds`.
