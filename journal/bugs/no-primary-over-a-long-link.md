# No primary lasted over a long or lossy link

**Found by** a model tester, by reading. The simulator then showed it.

**How it showed.** With two sites left and a round trip of 500 ms, no order was acked. At 70 ms with 5% of packets lost, the primary kept being elected again.

**Cause.** A new primary waited 360 ms for its first answer, and a candidate 480 ms for votes. A dial lived 960 ms, which is less than two such round trips.

**Fix.** Those waits grow with the measured round trip, and some dials live four times as long. A primary whose only backup hears no third replica leads until their link ends. See [slow links](../slow-links.md).

**Cost.** Such a primary, if it is cut off, stops leading after 960 ms and not 360. It rejects orders as early as before.

**Test.** `NarrowLinkTest.onePrimaryLastsOverALongOrLossyLink`, `DialsTest`, and the seeds that play `LastingFaults.narrowLink`.
