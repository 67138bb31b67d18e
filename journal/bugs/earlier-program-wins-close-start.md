# Of two programs that start close together, the earlier can stop the later

**Fixed** in 0.5.0: [one number now holds a session](../one-holder.md), and no time decides. The rest of this page is from before that.

**Open.** No exact fix is possible.

**Found by** a model tester.

**How it showed.** A program started in West, and another 10 ms later in North. The later one was stopped in 4 of 10 tries. One of the two always goes on.

**Cause.** West's logon is ranked last, and ages overrule ranks only if the bounds of the two starts don't overlap.

**Why it stays.** Take a round trip of 70 ms to West. In one run, the way there takes 20 ms and the way back 50, and West's program starts 15 ms before North's.
In another, the way there takes 50 ms and the way back 20, and it starts 15 ms after. Every machine gets the same messages at the same readings of its monotonic clock, so any rule picks the same program in both, and is wrong in one.

Times of day can't tell the runs apart either, since clocks may differ by more than that. A guess at the middle of the bounds would be right more often, but [overrules right ranks](../generations.md#ages) when a gateway reads a logon late.

**Test.** `RankedProgramsTest.startsThatAreCloserThanATripKeepTheirOrder`, which is expected to fail.
