# `key add` with an old file brought a removed firm back

**Found by** the model tester of the operator's tools.

**How it showed.** The firm got all its accounts again, and the command spoke only of a key.

**Cause.** A firm with no accounts was treated as a new one.

**Fix.** `DirectoryPlan.admit` refuses it, before any file is written.

**Cost.** Bringing a firm back needs `venue apply`.

**Test.** `DirectoryPlanTest.aKeyFromAnOldFileDoesNotBringARemovedFirmBack`. It replaces a test that expected the old behaviour.
