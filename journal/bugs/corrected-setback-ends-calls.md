# Open: setting two slow clocks right ends calls and timed freezes early

**Found by** the model tester of the core.

**How it showed.** North's and South's clocks went an hour behind, and a call of 600 s began. It uncrossed as soon as they were set right. Timers from before the error do so too, if it lasts longer than its size.

**Cause.** The books guess steps of the clock from stamps, and [the guess](brief-setback-ends-calls.md) misses these. A step forward looks like time that has passed.

**Left to try.** The primary knows when its agreed clock steps. It could journal the step's size, in place of `Setback`.

**Test.** `AuctionTimingTest.settingSlowClocksRightEndsNoCall` is expected to fail.
