# A restore past an earlier cut left a FIX session a gap

**Found by** a model developer, by reading.

**How it showed.** Era 1's News voids some of era 0's reports. A backup of era 0 that has them is then restored. They stand again, but the session's mark in that backup has confirmed them, so they never come.

**Cause.** A library's cursor names its era. A FIX session's only cursor is its mark, which the restore took back too.

**Fix.** If any era since the mark's is lost whole, the News voids all, and the replay starts from position 0.

**Cost.** A whole replay for each FIX session, also if the operator only skipped an era's number.

**Test.** `ShardsResumedApartTest.afterALostEraAllIsVoidedAndAllThatStandsComesAgain`.
