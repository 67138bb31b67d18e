# A peer's unfinished backfill stopped `journal` on a whole folder

**Found by** the model tester of the engine's fixes.

**How it showed.** The venue was stopped while an emptied South still fetched its older events. `trades`, `backup` and `book` on North's whole folder exited with 4, and advised another replica.

**Cause.** Reading how far South's folder went threw an exception that was meant for the folder being exported.

**Fix.** Such a folder counts as an emptied one. An acked action is in two sites, so the two whole folders decide.

**Cost.** None.

**Test.** `FreshnessTest.aPeerThatIsStillFetchingItsHistoryDoesNotEndTheCommand`.
