# Open: an invalid FIX replace that names its own used ClOrdID is refused, not repeated

**Found by** the model testers of the clients and of the last fixes.

**How it showed.** An off-tick replace had a live order's ID as both its ClOrdID and its OrigClOrdID. It got an OrderCancelReject, where the manual promises a used ID's first reports. The order is untouched.

**Cause.** `InvalidRequests` skips the lookup on purpose, since no earlier request can have been this one.

**Fix.** None was attempted. Dropping that shortcut is the fix to try.

**Cost.** None, since nothing was changed.

**Test.** `ChainsTest.anInvalidReplaceThatNamesItsOwnUsedIdGetsTheFirstReport`, which is expected to fail.
