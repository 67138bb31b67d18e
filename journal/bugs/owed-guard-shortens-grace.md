# A connection that was left cut its successor's grace short

**Found by** the model tester of the fixes.

**How it showed.** An [owed guard](option-at-logon-never-armed.md) of 1 s arrived after a cut, and replaced the successor's 60 s.

**Cause.** Only a successor's action ended the debt, and not its guard.

**Fix.** Any guard of that session in the stream ends it.

**Cost.** None.

**Test.** `OwedGuardTest.orHasAskedForALongerGrace`.
