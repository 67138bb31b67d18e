# An engine would take its own fault for a malformed request

**Found by** a model's reading of the code.

**How it showed.** It didn't. An exception while a presence was being journaled would only have closed the link, and left half an entry in the batch.

**Cause.** One `try` covered both reading a request and acting on it.

**Fix.** `InboundLink` rethrows any failure that comes after a write to the journal has begun.

**Cost.** None.

**Test.** `InternalErrorTest.aFaultWhileAPresenceIsJournaledIsNotBlamedOnItsSender`.
