# After any revocation, `venue apply` needed every shard

**Found by** the model tester of the operator's tools.

**How it showed.** With one shard down, it failed, though its changes were in force.

**Cause.** It offered all the file's revocations to every shard again.

**Fix.** It sends only those that the directory lacks.

**Cost.** None.

**Test.** `OperatorCommandsTest.anOldRevocationDoesNotMakeAnApplyNeedEveryShard`.
