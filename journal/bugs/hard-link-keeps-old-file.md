# A hard link to the venue file kept the old text

**Found by** the model developer of [an earlier fix](key-command-drops-acl.md).

**How it showed.** After a command had changed the file, a second name for it lacked the change, which could be a revocation.

**Cause.** The command moved a new file over the one name that it was given.

**Fix.** If the file has other names, the command then also writes the old file in place, and moves that back. The name that it was given has a whole text at every moment.

**Cost.** The other names can be read half written, and a power cut can leave them so. A copy made with `cp -l` changes too. Commands that run at once must still use one name, since the lock lies beside it.

**Test.** `FileAccessTest.aHardLinkToTheVenueFileGetsEveryChange`.
