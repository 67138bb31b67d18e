# A corrected clock left calls, freezes and protections wrong

**Found by** the model tester of replicas.

**How it showed.** Timers that were set under a fast clock lasted too long by its error.

**Cause.** They are times on the books' clock, and stayed where they were when it stepped back.

**Fix.** [One wrong clock no longer moves the books'](fast-clock-expires-orders.md). If two sites were wrong, then from level 7 the timers step back with it, [and forward again if that was the error](brief-setback-ends-calls.md). Clients' expiry times never move.

**Cost.** A rule of matching changes at level 7.

**Test.** `CorrectedClockTest`, which was not seen to fail without the fix.
