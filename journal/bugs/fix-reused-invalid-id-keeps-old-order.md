# Over FIX, the earlier of two invalid replaces with one ClOrdID won

**Found by** the model tester of the gateways' and clients' fixes. The fix for [cancel-behind-unreadable-replace](cancel-behind-unreadable-replace.md) caused it, so no release had it.

**How it showed.** A replace of A was off the tick, and its ID was used for a replace of B with a wrong Symbol. A cancel of that ID took A.

**Cause.** Of the notes that fit, the one with the narrowest scope was taken.

**Fix.** The latest is.

**Cost.** None.

**Test.** FIX's `ChainsTest.ofTwoInvalidReplacesWithOneIdTheLaterNamesItsOrder`.
