# The scrub skipped the index's ranges and seed

**Found by** a model tester, as a lead. A unit test showed it.

**How it showed.** A bad byte in `history/seed` or `history/ranges` stayed until the next start. That then drew a new seed and dropped the whole index, or made the ranges again from the whole log, unless a peer helped. No answer was wrong.

**Cause.** Only a start read them.

**Fix.** `StartFilesScrub` reads both, and has a bad or missing one written again from memory.

**Cost.** A thread that reads one record every 200 ms, and rests for ten minutes between passes.

**Test.** `AgedIndexTest.theScrubWritesWhatOnlyAStartReadsAgainFromMemory`.
