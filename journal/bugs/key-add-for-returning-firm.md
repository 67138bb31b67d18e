# `key add` gave a firm that had been left out a key with no accounts

**Found by** the model tester of [the directory](../directory.md). No release had it.

**How it showed.** The command said that the key worked, and its orders were invalid.

**Cause.** It granted the file's accounts only to a firm that the directory had never had.

**Fix.** It grants them to any firm that has none.

**Cost.** None.

**Test.** `DirectoryPlanTest.aKeyForAFirmThatWasLeftOutBringsItsAccountsBack`.
