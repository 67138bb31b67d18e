# `venue apply` removed a key that `key add` had just made

**Found by** the model tester of [the directory](../directory.md). No release had it.

**How it showed.** Both ran at once on one file, and exited with 0.

**Cause.** `apply` read the file before the key was added, and the directory after.

**Fix.** It reads the file again after the directory, and refuses if that has changed.

**Cost.** None.

**Test.** `KeysTest.anApplyThatReadTheFileBeforeAKeyWasAddedDoesNotRemoveIt`.
