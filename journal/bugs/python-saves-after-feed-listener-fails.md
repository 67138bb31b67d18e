# The Python client saved after a feed's listener had raised

**Found by** a model tester.

**How it showed.** A report and a feed update came in one read, and the feed's listener raised. `on_save` was called all the same, and committed what that listener had half written.

**Cause.** Only the delivery of reports ended the save points.

**Fix.** The wrapper that every listener has ends them.

**The same kind.** The Java client ended them for any listener, but caught only a `RuntimeException`. An `Error`, or a checked exception from another JVM language, stopped a whole `ClientGroup`. It now stops that session alone.

**Cost.** None.

**Test.** `test_listeners.py`, and `ClientGroupTest.aListenersErrorStopsOnlyItsSession`.
