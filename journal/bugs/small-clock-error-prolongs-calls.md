# Clocks that were briefly a little ahead prolonged calls and freezes

**Found by** the model tester who checked a record of requests.

**How it showed.** 21 s into a call and a freeze of 32 s, North's and South's clocks were 20 s ahead for 2 s. Both ended after 52 s.

**Cause.** [An earlier fix](corrected-setback-ends-calls.md) moved timers forward with a journaled step. But a step back spared every timer that it left within its length, in case no primary had seen the error begin.

**Fix.** The books keep how far the day's journaled steps have left the clock ahead, and a step back always takes that much from every timer.

**Left open at first.** If no primary saw two sites' clocks go ahead, a timer that began under them and is older than their error ends late by that error. A quiet shard's journal is then the same as if the clocks had jumped after the timer began, while the engines were down. Moving it in that case would uncross before the announced time.

**Cost.** One more record in a checkpoint, on a day with such a step.

**Fixed** from level 8, where [every step is journaled](../clocks.md#timers-count-only-what-one-primary-saw-pass) and nothing is guessed.

**Test.** `CorrectedClockTest` and `WrongClocksTest`. `GuessedStepsTest` keeps the replay of level 7.
