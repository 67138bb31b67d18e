# After a revocation, a good key's cancel-on-disconnect was never armed

**Found by** the model tester of the fixes.

**How it showed.** An unused key was revoked. A session then asked for the option and left, and its orders stayed on some shards.

**Cause.** [The primary's new check of presences](revoked-key-cancels-orders.md) needs to know what the channel has heard, and only orders told it.

**Fix.** A presence tells it too.

**Cost.** None.

**Test.** `KeysTest.anotherKeysRevocationLeavesCancelOnDisconnectWorking`.
