# A damaged slice of the index was never repaired

**Found by** the model tester of the history.

**How it showed.** After one flipped bit and a restart, West had no note, and every `verify` and `backup` exited with 3.

**Cause.** The scrubs read only events, and a start reads only young runs. A damaged list of stubs was never written again either.

**Fix.** `IndexScrub` reads the header and every page of each run, slice and table, at the pace of the log's scrub. What it finds is copied from a peer or rebuilt, as when a lookup finds it. Each pass begins by writing damaged lists again.

**Cost.** As many background reads again as the log's scrub makes.

**Test.** `AgedIndexTest.theScrubFindsDamageThatNoLookupMeets` and `StubListTest.aDamagedListIsWrittenAgainWithOrWithoutARestart`.
