# An invalid FIX replace that named its own used ClOrdID was refused, not repeated

**Found by** the model testers of the clients and of the last fixes.

**How it showed.** An off-tick replace had a live order's ID as both its ClOrdID and its OrigClOrdID. It got an OrderCancelReject, where the manual promises a used ID's first reports. The order is untouched.

**Cause.** `InvalidRequests` skipped the lookup on purpose, since no earlier request can have been this one.

**Fix.** The shortcut is gone.

**Cost.** One lookup, as for any other invalid request.

**Test.** `ChainsTest.anInvalidReplaceThatNamesItsOwnUsedIdGetsTheFirstReport`.
