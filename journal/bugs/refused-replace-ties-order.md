# A refused replace put another connection's order under cancel-on-disconnect

**Found by** a model tester, by reading, before feature level 9 was released.

**How it showed.** A connection with the option replaced an order that one without it had placed. The replace was refused, but the order counted as tied, so that connection's disconnect would cancel it.

**Cause.** The matcher tied the order before it looked for a refusal. The simulator's `GuardAudit` had the same mistake.

**Fix.** It ties the order once nothing can refuse the amendment.

**Cost.** None.

**Test.** `GuardScopeTest.aReplaceWithTheOptionTiesItsOrderUnlessItIsRefused`, for a halt and for a price that would cross.
