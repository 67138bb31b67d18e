# Two key commands, one through a link, lost a change

**Found by** the model tester of the operator's tools.

**How it showed.** `key revoke` ran through a symbolic link beside a `key add` on the file itself. The file ended without the revocation.

**Cause.** The lock was named after the path as given.

**Fix.** It is named after the real path.

**Cost.** None.

**Test.** `VenueEditTest.anEditThroughALinkNeedsTheFilesOwnLock`.
