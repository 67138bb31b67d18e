# Open: a connection that was left can still cut its successor's grace short

**Found by** the model tester of the fixes.

**How it showed.** A session has 60 s of grace. It logs on at a cut-off gateway with 1 s, and then in North with 60 s again, and leaves. When the cut heals, its orders go within the 60 s.

**Cause.** [The earlier fix](owed-guard-shortens-grace.md) needs a guard in the stream, and an unchanged period journals none.

**Tried.** Only that fix. [Owed guards](option-at-logon-never-armed.md) stay, since without them a dead program's orders rest for good, and that takes only one period. The primary should order the two logons by time, which would also end [the opposite case](older-guard-drops-newer.md).

**Test.** `OwedGuardTest.aSuccessorKeepsAGraceThatTheSessionAlreadyHad` is expected to fail.
