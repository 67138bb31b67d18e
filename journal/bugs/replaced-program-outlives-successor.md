# A replaced program traded again once its successor was gone

**Found by** a review of this journal.

**How it showed.** A program started behind a cut, and so was ranked above a later one. The later one traded and ended, and the earlier one then traded too.

**Cause.** A new primary knew nothing of an ended program's start. And a primary that did know called that program not connected, so the libraries asked for a new rank.

**Fix.** From level 7, a generation is journaled with the earliest time at which its program can have started, by the clock that two sites agree on. A program that is known to be the later one counts as connected.

**Cost.** About 20 bytes in each session's record. Across a takeover, starts within 0.5 s go by their ranks.

**Test.** `RankedProgramsTest.aNewPrimaryKnowsThatAnEndedProgramWasTheNewer` and `anOlderThatNoShardHeardOfStopsThoughTheNewerHasEnded`. The second used to require the opposite.
