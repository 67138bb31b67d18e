# A new primary took a revoked key's orders

**Found by** a model tester, by reading. It has shown only in the simulator.

**How it showed.** North confirmed a revocation, and was lost before South knew that it was final. With syncs of 30 ms, South then took that key's orders from West's gateway, which had heard nothing.

**Cause.** The primary learns of lost keys and accounts from its matcher. A new one opens before that has matched the journal's inherited end.

**Fix.** If that end takes away a key or an account, or adds a key, the new primary opens only once it is matched.

**Cost.** Such a takeover takes its first order up to one round trip and a sync later. That was not measured. Other takeovers are as before.

**Test.** `LostAccessTest.aNewPrimaryObeysARevocationThatItHasYetToMatch`.
