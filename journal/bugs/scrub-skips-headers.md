# The scrub skipped the headers of events files and stubs

**Found by** the model tester of the operator's tools, as a lead. A unit test showed it.

**How it showed.** After one flipped bit there, every backup exited with 3 until the engine restarted. No answer was wrong.

**Cause.** Only a start read them.

**Fix.** The scrub checks them too, and writes a bad one again from memory. It holds the lock of `Stubs`, so that a file can't become a stub meanwhile.
At first this broke a seed of the simulator, by moving its timing onto [another bug](brief-epoch-starts-reports-early.md).

**Cost.** One small read for each file, as often as the scrub rests.

**Test.** `ArchiveTest.theScrubMendsTheHeadersOfFilesAndStubs`.
