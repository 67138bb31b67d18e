# A program that saved each fill lost its orders after a large sweep

**Found by** the model tester of the libraries.

**How it showed.** With 5 ms for each of 1,000 fills, the session was silent for over 4 s, and cancel-on-disconnect took its orders.

**Cause.** Pings left only between turns, and one turn read about 900 fills.

**Fix.** Java sends a late ping between two frames. Python lets other tasks run after 20 ms of reports. The recipe commits once for a run of reports.

**Cost.** One reading of the clock for each frame. In a `ClientGroup`, one session's slow listeners still delay the others.

**Test.** `HalyardClientTest.pingsGoOutAmongSlowListeners`, and `test_other_tasks_have_turns_among_slow_listeners`.
