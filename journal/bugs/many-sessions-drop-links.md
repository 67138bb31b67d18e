# With thousands of sessions, a gateway stopped when it first heard a shard

**Found by** a model tester, on real processes.

**How it showed.** With 5,000 idle sessions, acks of another shard stopped for 1 to 4 s, and a connected session lost its orders.

**Causes.** The shard's 1,200 listings were encoded for each session, all in one turn. We fixed that, and it got no better. With worker pools, each of 48 threads kept its own directory for each shard:
640,000 listings, which filled a heap of 1 GB, and every thread waited for the collector.

**Fix.** Listings are encoded once, and go to a few connections in each turn. The directory is decoded once for all workers. A gateway has one worker in each pool for every 256 MB of heap, at most, and one more.

**Cost.** An idle session may hear of a listing a moment later. Each worker still has its own maps.

**Test.** `SharedDefinitionsTest` covers the sharing. The stall itself shows only on real processes.
