# A logon at a gateway that had just paused kept the old grace period

**Found by** the model tester of the fixes.

**How it showed.** During a gateway's pause, a FIX session traded elsewhere, left, and logged on there with another period. It then sent nothing for 5 s and died. The old period applied.

**Cause.** The request [was dated](../generations.md#dates-of-guards) at the pause's start, and so before the order. Only the client's next message would have put that right.

**Fix.** If the connection is still open 100 ms after its request was read, the request is dated at that reading. A client that gave up during the pause has closed by then.

**Cost.** A connection that was left in the pause, and whose close the network holds, counts as the later one.

**Test.** `StalePresenceTest.aRequestThatAPauseHeldUpIsTheLatestOnlyIfItsConnectionStays`.
