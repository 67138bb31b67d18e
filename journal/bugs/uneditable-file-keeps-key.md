# A venue file that couldn't be edited kept a key from being revoked

**Found by** the model tester of the operator's tools, by reading.

**How it showed.** `key revoke` failed, and the key went on working.

**Cause.** It edited the file first, and stopped there.

**Fix.** It revokes the key in the running venue in any case, and then fails for the file.

**Cost.** None.

**Test.** `OperatorCommandsTest.aKeyIsRevokedThoughTheFileCannotBeEdited`.
