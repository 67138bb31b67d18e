# A FIX cancel waited because another symbol's request had the ID that it named

**Found by** the model tester of the fixes for reused IDs. [The fix for invalid duplicates](fix-cancel-follows-invalid-duplicate.md) caused it.

**How it showed.** A client numbered its IDs by symbol. A cancel that named an invalid replace got `OVERLOAD` after 1.4 s on an idle venue, while a replace with that ID was under way in another symbol.

**Cause.** The test for a rival left out the account and the symbol.

**Fix.** It uses them, unless the invalid message gave none that exists.

**Cost.** None.

**Test.** `ChainsTest.theSameIdUnderAnotherSymbolDoesNotHoldACancelUp`.
