# A connection that was left cut its successor's grace short

**Found by** the model tester of the fixes.

**How it showed.** An [owed guard](option-at-logon-never-armed.md) of 1 s arrived after a cut, and replaced the successor's 60 s.

**Cause.** Only a successor's action ended the debt, and not its guard.

**Fix.** At first any guard of that session in the stream ended it. That [was not enough](owed-guard-still-shortens-grace.md), and the primary now compares dates.

**Cost.** See that page.

**Test.** `OwedGuardTest.orHasAskedForALongerGrace`.
