# An engine with a capital letter in its name couldn't be backed up

**Found by** the model tester of the directory.

**How it showed.** `journal backup` on its machine exited with 4, and asked for an operator's credentials.

**Cause.** The node's file is named as the node is spelt, and was looked for in lower case.

**Fix.** `Credentials.ofAnyMember` uses the venue file's spelling.

**Cost.** None.

**Test.** `VenueEditTest.aMemberWithCapitalsInItsNameFindsItsCredentials`.
