# Clocks that were briefly behind ended every call and timed freeze

**Found by** the model tester of the core.

**How it showed.** All sites' clocks were an hour behind for 6 s. Once they were right again, a call of 600 s uncrossed at once.

**Cause.** [An earlier fix](clock-error-outlasts-its-fix.md) took every step back for a correction, and moved the timers back for good.

**Fix.** At first the books remembered a step back, and took a step forward of about that size for its correction. That [missed cases](corrected-setback-ends-calls.md), so the primary now journals each step forward.

**Cost.** A quiet spell before a step back is not counted, so a timer can end late by that much.

**Test.** `CorrectedClockTest.aStepBackThatWasItselfTheErrorEndsNothing` and `aFreezeFromBeforeTheErrorKeepsItsEnd`.
