# Open: the scrub skips the headers of events files and stubs

**Found by** the model tester of the operator's tools, as a lead. A unit test shows it.

**How it shows.** After one flipped bit there, every backup exits with 3 until the engine restarts. No answer is wrong.

**Cause.** Only a start reads them.

**Tried.** The scrub wrote bad headers again from memory, under the lock of `Stubs`, and that passed the history's tests. But with it, text seed 232 of the simulator broke `NO_EARLY_START` amid an outage and a power loss.
The fix probably only moves that seed's timing onto [an early start](reports-start-early-after-reboots.md). That has not been traced, so the fix is left out.

**Test.** `ArchiveTest.theScrubMendsTheHeadersOfFilesAndStubs` is expected to fail.
