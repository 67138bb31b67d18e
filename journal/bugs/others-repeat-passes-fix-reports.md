# The repeat of another session's action passed older FIX reports

**Found by** the [simulator's text clients](../text-simulator.md), in 4 of 400 seeds. It is what [keeping a new order behind a replay](new-order-passes-fix-replay.md) left.

**How it showed.** A session sent order A while its reports lagged. Another session's replace B filled A, and the first sent B too. It got Replaced and the fill as a repeat, and only then A's New.
The fill came again in its place and was dropped by its ExecID, so the client took a filled order for a live one.

**Cause.** Only the repeats of the session's own actions waited for its stream.

**Fix.** Every repeat waits until the stream has passed its position.

**Cost.** Behind a long replay, another session's ID gets `IN_DOUBT` first, as the session's own does.

**Test.** `OrderStateTest.soIsTheRepeatOfAnotherSessionsOrder`.
