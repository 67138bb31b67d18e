# An emptied replica kept fetching from a peer whose archive hung

**Found by** a model that read the code.

**How it showed.** The replica's own hung archive was refuted: it holds the backfill up for 5 s, once. A peer's did more. In the simulator, 15,000 orders took 54 s to fetch, against 24 s.
North failed each page, fetched it from West, and sent it on a retry. That is at most 128 KB in 100 ms, where a copy otherwise gets 96 MB a second. The replica answers no client meanwhile.

**Cause.** A call was left only after 30 s without any progress, and the peer kept its failed reads to itself.

**Fix.** The peer says that a read has failed, and the backfill goes on from the other. Copies of a checkpoint or a gap stay, since they would lose their work or their second opinion.

**Cost.** If both peers' archives need over half a second for a page, the backfill changes between them at each.

**Test.** The simulator's `BackfillTest.itLeavesAPeerWhoseArchiveHangs`. The history's `BackfillTest.aHungArchiveDoesNotHoldItUp` covers the refuted case.
