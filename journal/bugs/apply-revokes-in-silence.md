# `venue apply` revoked a key without saying so

**Found by** the model tester of [the directory](../directory.md). No release had it.

**How it showed.** A key had been revoked in the file while the engines were stopped. `apply` and its dry run both said that nothing differed.

**Cause.** They showed only numbered changes.

**Fix.** They show new revocations too.

**Cost.** None.

**Test.** `DirectoryPlanTest.aRevocationThatOnlyTheFileHasIsShown`.
