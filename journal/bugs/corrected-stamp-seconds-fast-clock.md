# After a restart, a stamp that had been corrected seconded one fast clock

**Found by** a tester, on real processes.

**How it showed.** All clocks were 2 h fast for a few seconds, and were corrected. Later West was down, North and South restarted, and only North's clock was 1 h fast. Orders were cancelled half an hour before their date, and one shard kept the wrong time.

**Cause.** Between two clocks that differ, [`AgreedClock`](../clocks.md#a-date-needs-two-clocks) took the books' time as a lower bound. During a replay, that can be a stamp that a later step took back. The fast clock then won, and left no doubt.

**Fix.** The bound is gone, and no stamp feeds the clock. It takes the earlier of the two, and all up to the later is in doubt, as the manual says.

**Not chosen.** Taking the bound only from the journal's end. That stamp is wrong too if its clocks were corrected while the replicas were down. With an error of 10 minutes, a test saw an order expire over 8 minutes early.

**Cost.** If the wrong clock is the slow one, reports carry its whole error until it is set or the third replica starts. A book whose order falls due meanwhile waits for as long, up to that error. With the bound, both were limited to the time from the last stamp to the restart.

**Test.** `ShardTimeTest.aStampThatWasTakenBackDoesNotSecondAFastClock`, and the case after it.
