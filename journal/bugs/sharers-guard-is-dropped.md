# A sharer's cancel-on-disconnect was dropped

**Found by** a model tester, on real processes.

**How it showed.** A sharer asked for the option on a session that once had a holder, and left at once or in a cut. The session's orders stayed open.

**Cause.** The request had to name the holder, which its gateway read from the session's record. If that answer failed, or came after the connection had left, the request named none and was refused for good.

**Fix.** No record is read. [The request names positions](../seen-guards.md) that the gateway already has, and its cores share them.

**Cost.** Feature level 9. See [the design](../seen-guards.md#cost).

**Test.** `SeenGuardTest.aSharerThatAsksAndLeavesAtOnceCoversTheLastHoldersOrders`.
