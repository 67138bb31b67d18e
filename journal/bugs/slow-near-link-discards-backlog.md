# West was lost while South was behind on a slow link, and South threw away what it was sent

**Found by** a model tester.

**How it showed.** South lacked 12 MB, and its link from North carried 1 MB/s. No ack came in 45 s, and North asked for a new epoch every 0.7 s.

**Cause.** Near links had no lanes, so statuses waited seconds behind the backlog. Batches did not count as hearing their sender. After 120 ms South gave the stream up, and dropped the rest as unwanted.

**Fix.** Near links have two lanes, and bytes on the link count as hearing the peer. A backup keeps a silent source for as long as its link lasts, if there is no other. See [slow links](../slow-links.md).

**Cost.** Each shard has two more connections between the near sites. A near site compresses ahead for the other while that is away, within the same budget. A link that 0.5.0 dialled has no lanes, so a backlog waits until it is 480 ms old.

**Test.** `NarrowLinkTest.aBacklogCostsOnlyTheTimeOfItsBytes`.
