# After a stall, a primary sequenced orders past their deadline

**Found by** the model tester of the journal's remainders.

**How it showed.** A primary was paused in the middle of a turn. Orders got stamps long after their deadline.

**Cause.** One reading of the clock judged deadlines, and a later one stamped the batch.

**Fix.** `Sequencer.readClock` gives one reading for both.

**Cost.** A batch that has grown old is sealed early.

**Test.** `ShardTimeTest.noOrderIsStampedPastItsDeadlineAfterAStallIn`, which was not seen to fail without the fix.
