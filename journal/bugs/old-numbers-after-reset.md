# After a FIX reset, a reject could go out with the old numbers

**Found by** the model tester of the clients, by reading. It was then shown in the module's tests.

**How it showed.** An invalid order was being looked up when its session reset its numbers. The lookup failed, and its reject came with the old MsgSeqNum, ahead of the answer to the Logon.

**Cause.** A lookup answers even after its session has closed, and the old session wrote to the same connection.

**Fix.** A reset retires the old `Sender`, so nothing of that session is written.

**Cost.** None.

**Test.** `FixLookupsTest.nothingWithTheOldNumbersFollowsAReset`.
