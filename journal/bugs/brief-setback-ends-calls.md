# Clocks that were briefly behind ended every call and timed freeze

**Found by** the model tester of the core.

**How it showed.** All sites' clocks were an hour behind for 6 s. Once they were right again, a call of 600 s uncrossed at once.

**Cause.** [An earlier fix](clock-error-outlasts-its-fix.md) took every step back for a correction, and moved the timers back for good.

**Fix.** If a step back has moved a timer, the books keep a `Setback` until their clock is back where it was. A step forward of about that size moves the timers forward again. A freeze, like a call, now moves back only if it would otherwise outlast its length.

**Cost.** A quiet spell as long as the step looks like a step forward, so a timer can end late by that much. None ends early through a step back.

**Test.** `CorrectedClockTest.aStepBackThatWasItselfTheErrorEndsNothing` and `aFreezeFromBeforeTheErrorKeepsItsEnd`.
