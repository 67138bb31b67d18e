# A FIX cancel followed an invalid duplicate of a waiting replace to the wrong order

**Found by** the model tester of the clients.

**How it showed.** A client pipelined a replace B of order A, an off-tick replace B of Z, and a cancel of B. Both were answered as the replace of A, and Z was cancelled, 15 times of 15.

**Cause.** [The rule for two requests with one ID](cancel-follows-duplicate-of-waiting-replace.md) left out invalid ones, which a FIX connection keeps by itself.

**Fix.** An invalid amendment whose ID is that of an unanswered request falls under the same rule: for 2 s only the primary's word resolves it.

**Cost.** As for that rule.

**Test.** `ChainsTest.anInvalidDuplicateOfAWaitingReplaceDoesNotTurnACancelToItsOrder`.
