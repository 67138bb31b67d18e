# Setting two slow clocks right ended calls and timed freezes early

**Found by** the model tester of the core.

**How it showed.** North's and South's clocks went an hour behind, and a call of 600 s began. It uncrossed as soon as they were set right. Timers from before the error did so too, if it lasted longer than its size.

**Cause.** The books guessed steps of the clock from stamps, and [the guess](brief-setback-ends-calls.md) missed these. A step forward looks like time that has passed.

**Fix.** The primary knows when its agreed clock steps forward by over a second. From level 7 it journals a `ClockStep` before any stamp follows that step, and every timer keeps what it had left. The guess is gone.

**Cost.** One entry for each such step. A step that no primary sees, as while every engine is down, still counts as time that has passed. For its sake, a timer that a step back leaves within its length [can end late](small-clock-error-prolongs-calls.md).

**Test.** `AuctionTimingTest.settingSlowClocksRightEndsNoCall`, and `CorrectedClockTest`.
