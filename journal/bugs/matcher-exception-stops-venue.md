# One matcher's exception would stop every shard

**Found by** a model's reading of the code.

**How it showed.** It didn't: no input is known to throw. But an entry is final before it is matched, so one that threw would end all three engines at every start.

**Cause.** A matcher's loop shared its fate with the process.

**Fix.** `MatcherFuse` runs all of a matcher's callbacks. After an exception it runs no more, so the half-changed state is neither served nor saved. The replica leaves its peers, with an alarm that names the position. A failed write still ends the process, since the disk is every shard's.

**Cost.** A replica that failed alone waits for an operator's restart, where a supervisor used to restart the process.

**Test.** `InternalErrorTest.aMatchersExceptionStopsItsReplicaAndNotItsNode`.
