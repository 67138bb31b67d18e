# `journal trace` left out a bust that came over 10 s after the order had ended

**Found by** the model tester of recovery.

**How it showed.** Both orders' lives ended with the fill, as if the trade stood.

**Cause.** The trace stopped reading 10 s after the order's end.

**Fix.** It goes on to the end of the history for busts alone. The index has each bust under both orders' IDs, so the trace skips the events in between (`Events.skipToBustsAfter`).

**Cost.** One more lookup, and reading the events that are not indexed yet.

**Test.** `DeskExportsTest.aTraceHasABustHoweverLateItCame`.
